# Workers are trusted with verdicts, and three empty disks forget revocations

State: open

Known from the design.

**Three empty disks.** A cluster that is founded again with the old keys accepts the tokens that the old one revoked. A first start, and a start after all three disks were lost, see the same
keys, the same tokens and the same empty folders. So whatever voids a revoked token in the second also voids a good one in the first.

I tried a middle way: a cluster's first entry voided all users' tokens that were over an hour old. It still missed recent tokens and the administrator's, and it broke a use that
`test_tls.py` holds us to, where keys and tokens of an earlier release are put on new machines. I took it out again. A new `coordinator.key` voids everything, and the manual says to make one.
`test_a_revocation_outlasts_all_three_disks` shows it, and is expected to fail.

**The workers' key.** A violation has a trace that anyone can replay, but `safe` has no evidence that is cheaper to check than the search. So whoever may search must be trusted, unless every
search is repeated by a machine that is. A key for each worker would allow revoking one, but would not stop its false `safe`, and workers could no longer start from one machine image. That is a
new feature, and it was not attempted. Nor was the encryption of disks, which belongs to the machine.

So no fix is possible for the three empty disks, and none was attempted for the workers' key.
`test_one_worker_can_be_revoked` in tests/cluster/test_known_issues.py is expected to fail. It gives a worker's name to `/revoke`, for want of a command that is meant for workers, and still gets a verdict from it.
