# Workers are trusted with verdicts, and three empty disks forget revocations

State: open

Known from the design.

**Three empty disks.** A cluster that is founded again with the old keys accepts the tokens that the old one revoked. A first start, and a start after all three disks were lost, see the same
keys, the same tokens and the same empty folders. So whatever voids a revoked token in the second also voids a good one in the first.

I tried a middle way: a cluster's first entry voided all users' tokens that were over an hour old. It still missed recent tokens and the administrator's, and it broke a use that
`test_tls.py` holds us to, where keys and tokens of an earlier release are put on new machines. I took it out again. A new `coordinator.key` voids everything, and the manual says to make one.
`test_a_revocation_outlasts_all_three_disks` shows it, and is expected to fail.

**The workers' key.** One worker can now be revoked, which voids the `safe`s that name it: see [revoking-workers.md](../revoking-workers.md), and tests/cluster/test_revoking.py. That limits the harm of a bad machine.
It does not stop whoever holds `worker.key`. A `safe` has no evidence that is cheaper to check than its search, so whoever may search must be trusted.
