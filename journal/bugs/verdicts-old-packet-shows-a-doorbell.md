# On EFA, a packet from before a receive shows that receive's doorbell

State: open

Found by a tester (a model), in the fix for [the doorbell](verdicts-new-credit-outruns-efas-doorbell.md). 0.4.0 has the same answer.

**How it shows.** A receiver sends a message, posts a receive, and sends a credit by another adapter. The sender posts the receive for that message only on the credit, takes the message, and then counts on the receiver's receive.
The variant is `safe`. But the message left before the doorbell was rung, so it proves nothing, and the send can miss.

**Cause.** Any packet that arrives clears its adapter's count of unseen receives. That loses no run if the old packet could have arrived before the receive was posted. With a write it can, since its placing is a later step.
It cannot if it waits for something that the credit brings about, such as a receive.

| option | outcome |
|---|---|
| Count, in each request, packet and piece, the unseen receives before it. | Exact. It needs a field in each queue of both engines, for each pool of the adapter. Not built. |
| Clear the count only by packets that are newer than the newest receive. | A false violation in each ring that sends a credit and then posts the next receive. |
| Clear it only once the adapter has had a post since the oldest unseen receive. | It mends this case and no loop, where there always is such a post. |
| Let an explicit Transmit clear it. | Exact for RC. But `srd` and `ud` have no such step, and every reduction takes it to be eager. |

**What to do.** Send a credit on the path of its receive, or let the sender retry. `Assumes` names the rule in each variant that it applies to.

**Expected to fail.** `test_a_packet_from_before_a_receive_does_not_show_its_doorbell` in tests/known_issues.
