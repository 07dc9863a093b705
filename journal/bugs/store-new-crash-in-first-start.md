# A crash during a cluster's first start can lock it out

State: open

Found by a tester of the job store (a model). 0.3.0 has it too. No data is lost, since the cluster has saved nothing yet.

**How it shows.** One coordinator is killed after another's etcd has written its first log, and before its own has. From then on two coordinators "cannot start" their etcd, also after a restart of all three.
Random kills in the first seconds did that in 3 of 15 starts.

**Cause.** One disk has a log of term 1, and two are empty. The gate starts that one, and an empty partner as a member of an existing cluster. But etcd 3.4 refuses to join a member that has never had a leader.
The gate's model lets an empty member join anyone.

**What would fix it.** Repeat the first round and set that log aside, or keep the round's seed beside the log and start the partner with it. Either is a new kind of round, and neither was attempted.

**What to do.** Stop all three, empty their folders, and start them again.

**Expected to fail.** `test_a_first_start_that_is_cut_short_can_be_repeated` in tests/cluster/test_known_issues.py.
