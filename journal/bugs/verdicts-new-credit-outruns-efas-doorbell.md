# A credit on another path can outrun EFA's doorbell for a receive

State: fixed

Found by a reading of [what the model assumes](verdicts-new-what-the-model-assumes.md) (a model), as the claim that a later store passes EFA's doorbell on x86 too. A reading of the drivers (a model) narrowed it. Nothing was tried on an adapter.

**What the drivers do.** In rdma-core's providers/efa/verbs.c, `efa_sq_ring_doorbell` and `efa_rq_ring_doorbell` write a register of the adapter. A barrier comes before each, and behind it at most an unlock.
Linux's efa_verbs.c maps both registers uncached, so an x86 CPU keeps later stores behind the write. But the write is posted: nothing waits until it has reached the adapter.

| doorbell | can a ring tell? |
|---|---|
| of a post | No. A late doorbell is an adapter that starts late, and each step of an `srd` request can already wait for any time. |
| of a receive, if the sender hears of it through the same adapter | No, as far as the bus goes. On PCIe, neither a later doorbell nor the answer to the adapter's read of a flag passes a posted write, unless relaxed ordering is asked for. |
| of a receive, if the sender hears of it through another adapter | Yes. Only time keeps the two in order: the write would have to take longer than a round trip on the network. |

**How it showed.** A receiver posts a receive for an `srd` or `ud` queue pair, and sends a credit on another path. The sender counts on that receive. The ring was `safe`, though its send could find none.

**What was tried.** The earlier entry said that `cpu = arm` has those runs, so the plan was to let a store pass such a doorbell on x86 as it does there. Running the four cases under `cpu = arm` showed that to be the wrong mechanism, and it was not built:

| the sender hears | same path | another path |
|---|---|---|
| by reading a flag | violation, which the bus rules out on x86 | violation, rightly |
| by a credit that is posted | `safe`, rightly | `safe`, wrongly |

It would add a false alarm and miss the usual case, since a post never passes a buffered store. Making every such variant `incomplete` was rejected too: srd-reorder of the coupled night is one, and it retries on `RNR_EXC`.

**A second reading** of rdma-core (d9e66c23b) and Linux confirmed the barrier, the register and the uncached mapping. `ibv_post_recv(3)` says nothing of when a receive takes effect.
So the sources allow the run, and none shows that it happens. EFA also serves `ud`. A `recv` without a pool rings the same doorbell, so it had the same bug.

**Fix.** The state counts the receives that an adapter may have yet to see. If those are all that an end has, a notice can be dropped, in a step of its own. What is behind the doorbell on the bus sets the count to 0.
[The fabric](../../docs/fabric/srd-and-ud.md#doorbells) has the list.

| when the adapter's own traffic shows the doorbell | outcome |
|---|---|
| at the post | Rejected. Both doorbells can be late, so it misses a credit by another adapter that follows a post on this one. |
| each request waits for just the doorbells before it | Exact, but it needs a count in every request and packet. [Built later](verdicts-old-packet-shows-a-doorbell.md). |
| when any packet of the adapter arrives | Chosen at first. An older packet counts too, but it can nearly always arrive before the receive is posted. [Where it cannot](verdicts-old-packet-shows-a-doorbell.md), a run was lost. |

There is no step in which the doorbell arrives. Accepting a notice stands for it, so no end is busy for it and no state is less quiet.

**Cost.** Only variants with such an end and a second adapter pay. The queue pairs of that adapter accept nothing eagerly and pull nothing, since it now matters whether a packet arrives before a receive is posted.
`srd-reorder` with two slots, three messages and one fault stays `safe`. It goes from 48,914 states to 81,670 with one receive, and from 7,359 to 50,456 with two, which no notice could miss before.

**Tests.** `efa-credit-outruns-doorbell.ring`, `efa-credit-outruns-recv.ring` and `efa-doorbell-is-seen.ring`, and the random variants of `--doorbells`. They catch five planted bugs. At first they missed two of those,
until they were aimed at an old packet and at a second `close`. They cannot tell if a `post_recv` follows its `recv` at once. That is turned off for want of an argument, and has no planted bug.
