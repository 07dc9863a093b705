# The default `atomics = any` lacks a run of `atomics = ordered`

State: fixed

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** Under `ordered`, a read can be sampled between a later atomic's read and its update. A variant that only this breaks is `safe` under the default, which should only add runs.

**Cause.** Under `any` the update goes ahead of every read that waits, the earlier ones too.

**Fix.** An update holds up only the reads and flushes behind its atomic. A pulled sample is tried before a waiting update is pulled.
The prover lets an update hold up a read only once its atomic is polled, which has more runs than the fabric.

**Cost.** `faa-revoke` has 1.4% more states. Adds with dead results are no longer alike on an end that also reads or flushes, since a read between two can fall only within the later.

**The first fix left a false `safe`,** which a tester of the last fixes (a model) found. A read of device memory also waits for a drain.
The pulled steps tried the sample, saw it fail, and pulled the update, but never tried the drain before the update. Now they try both. No tester has seen this part.

**Not done.** An atomic that has lost its request, such as a stray copy, has no known place among the reads. Its update still holds up all of them. We have no variant that shows it.

**Tests.** `read-is-sampled-amid-an-ordered-atomic.ring` and `read-is-sampled-amid-the-later-of-two-adds.ring`, and `tests/cli/device-read-amid-an-atomic.ring`.
