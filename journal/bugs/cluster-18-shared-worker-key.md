# Workers are trusted with verdicts, and three empty disks forgot revocations

State: partly fixed; the rest: no fix possible

Known from the design.

**Three empty disks** once made a new cluster that accepted the tokens which the old one had revoked. They now [found none unasked](../founding.md), and founding voids all earlier tokens.

**The workers' key.** One worker can now be revoked, which voids the `safe`s that name it: see [revoking-workers.md](../revoking-workers.md), and tests/cluster/test_revoking.py. That limits the harm of a bad machine.
It does not stop whoever holds `worker.key`. A `safe` has no evidence that is cheaper to check than its search, so whoever may search must be trusted.

**Why no fix exists.** A new machine must join with only what its image holds, since spot machines come and go with no operator. Whoever has a copy of that can run the real program, and so sends the same bytes as such a machine up to the verdict.
For a broken variant it then sends `safe`, with made-up counts. The coordinator can tell that from a true `safe` only by searching the variant itself, or by having others search it.

| option | why it is no fix |
|---|---|
| A second search on other workers. | The holder of the key can join as any number of workers. It also doubles every night. |
| A key for each worker, which an operator approves. | No lost machine is replaced overnight, and whoever takes one such key has the same power. |
| Check a sample of the states. | A bug can lie behind one state in 10^9. |

So the key is as trusted as the verdicts are. What can be done is done: each result names its workers, and revoking one voids its `safe`s.
