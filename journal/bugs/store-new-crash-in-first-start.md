# A crash during a cluster's first start could lock it out

State: partly fixed; the rest: open

Found by a tester of the job store (a model). 0.3.0 has it too. No data was lost, since the cluster had saved nothing yet.

**How it showed.** One coordinator is killed after another's etcd has written its first log, and before its own has. From then on two coordinators "cannot start" their etcd, also after a restart of all three.
Random kills in the first seconds did that in 3 of 15 starts.

**Cause.** One disk has a log of term 1, and two are empty. The gate started that one, and an empty partner as a member of an existing cluster. But an empty etcd 3.4.23 ends unless a peer names the cluster's version
(`isCompatibleWithCluster`), and the first leader sets that. The gate's model let an empty member join anyone.

**Fix.** The first round is repeated. The entries of term 1 only name the members, since every leader has a later term, so that log goes to `etcd.empty/`. Its member starts first, so that a second crash leaves no two cluster ids.
That needs both other disks to be empty, no disk to have seen any log go further, and no `restore`. A log that was [cut back to term 1](store-new-cut-backup-restores-without-jobs.md) is damaged, and stays.
A log of term 1 is also no source for a restore any more, since nobody could join it.

**Measured.** 40 first starts, each with one to three kills of any coordinators at random times, all came to serve.

**Not chosen.** Keeping the round's seed beside the log. It is one more file that can be damaged, and would not free a cluster that 0.3.0 has locked out.

**Left.** If two disks are lost between the first election and the entry that sets the version, the restore from the third cannot be joined. Nothing has been saved then either, and emptying that folder mends it.
The two empty disks may also be [ones that went on and were lost](store-new-unborn-log-beside-two-lost-disks.md).

Since 0.5.0 the round is repeated only if [the word for it](../founding.md) is not yet spent or is given again, or two disks show that no cluster came of it.

**Cost.** A first start that is cut short leaves a folder `etcd.empty/`, with a log of 64 MB.

**Tests.** `test_a_first_start_that_is_cut_short_is_repeated` in tests/cluster/test_founding.py and `GateRound.RepeatsTheFirstRoundOnlyIfNoDiskShowsThatItWasFinished`. In the gate's model an empty member now ends beside disks that have had no leader,
and no first round may shed a log that has had one. `GateModel.LosesNothingToOldDisks` then fails on the gate before, as do the other two.
