# Two lost disks beside one that saw no leader used job ids again

State: fixed

Found by a tester of [the repeated first round](store-new-crash-in-first-start.md) (a model), in 2 of 2 runs. It came with that fix: 0.3.0 is locked out there.

**How it showed.** One coordinator crashes in the cluster's first start, before any election, and stays away. The other two take jobs, and then both lose their disks. Once all three run, they serve with no jobs and ask for no `restore`.
Ids began at 1 again. No disk that held a job is left, so none is set aside.

**Cause.** A log of term 1 shows that its member saw no leader, and not that the other two had none. That disk is the same in both histories.

**Fix.** At first, a first round that set a log aside made the ids jump, but the revocations were still forgotten. Now such disks [found nothing unasked](../founding.md), and `ringcheck found` voids the tokens and moves the ids on.

**Tests.** `test_a_disk_that_saw_no_leader_founds_no_second_cluster` in tests/cluster/test_founding.py, and `GateModel.OneWordFoundsOneCluster`.
