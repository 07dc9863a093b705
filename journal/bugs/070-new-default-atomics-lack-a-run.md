# The default `atomics = any` lacks a run of `atomics = ordered`

State: open

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** Under `ordered`, a read can be sampled between a later atomic's read and its update. A variant that only this breaks is `safe` under the default, which should only add runs.

**Cause.** Under `any` the update goes ahead of every read that waits, the earlier ones too.

**Fix.** Not tried. It should hold up only the reads that came after the atomic.

**Test.** In `tests/known_issues`, where it is expected to fail.
