# On EFA, a packet from before a receive shows that receive's doorbell

State: fixed

Found by a tester (a model), in the fix for [the doorbell](verdicts-new-credit-outruns-efas-doorbell.md). 0.4.0 has the same answer.

**How it shows.** A receiver sends a message, posts a receive, and sends a credit by another adapter. The sender posts the receive for that message only on the credit, takes the message, and then counts on the receiver's receive.
The variant is `safe`. But the message left before the doorbell was rung, so it proves nothing, and the send can miss.

**Cause.** Any packet that arrives clears its adapter's count of unseen receives. That loses no run if the old packet could have arrived before the receive was posted. With a write it can, since its placing is a later step.
It cannot if it waits for something that the credit brings about, such as a receive.

| option | outcome |
|---|---|
| Count, in each request, packet and piece, the unseen receives before it. | Chosen. It is exact. |
| Clear the count only by packets that are newer than the newest receive. | A false violation in each ring that sends a credit and then posts the next receive. |
| Clear it only once the adapter has had a post since the oldest unseen receive. | It mends this case and no loop, where there always is such a post. |
| Let an explicit Transmit clear it. | Exact for RC. But `srd` and `ud` have no such step, and every reduction takes it to be eager. |
| Count in each packet the receives *behind* it. | As exact, but every `post_recv` must visit every packet, and 0 no longer means that a packet shows nothing. |
| Choose at a `post_recv` whether it is late, and mark the packets behind it with one bit. | Not exact: a second receive can be late before the first is seen. |

**Fix.** A post notes the counts of its adapter's doorbells, packed in one number that its packets and pieces copy. When one of those arrives, that many receives are seen, and every other count goes down by as many.
So what has arrived holds 0, and placement queues need no count. An end whose adapter has no such doorbell gets no bits.

**A fetch now shows all the doorbells.** A `write_from` that is posted before a receive can fetch a flag that is stored behind it. Its arrival used to cover that. The answer to the adapter's read cannot pass the doorbell, so without this rule the fix gave a false violation.

**Cost.** `srd-reorder` of the coupled night has the same states as before, in all its seven forms (141,049 by default). The counts of one adapter must fit 63 bits, or the variant is refused with a message that says so.

**Tests.** `efa-old-packet-shows-no-doorbell.ring`, `efa-fetch-stays-behind-doorbell.ring`, and a third of the random variants of `--doorbells`, which hold a packet back among the receives of two pools.
