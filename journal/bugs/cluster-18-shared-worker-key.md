# Workers are trusted with verdicts, and three empty disks forgot revocations

State: partly fixed; the rest: open

Known from the design.

**Three empty disks** once made a new cluster that accepted the tokens which the old one had revoked. They now [found none unasked](../founding.md), and founding voids all earlier tokens.

**The workers' key.** One worker can now be revoked, which voids the `safe`s that name it: see [revoking-workers.md](../revoking-workers.md), and tests/cluster/test_revoking.py. That limits the harm of a bad machine.
It does not stop whoever holds `worker.key`. A `safe` has no evidence that is cheaper to check than its search, so whoever may search must be trusted.
