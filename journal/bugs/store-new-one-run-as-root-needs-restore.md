# After one run as root, sound disks needed a `restore`

State: fixed

Found by a tester of the job store (a model).

**How it showed.** The coordinators ran once as root, and then as their user. They asked for `restore`, even after `chown -R`. 0.3.0 served.

**Cause.** Each start makes the high-water file and the tally anew, so they became root's. A mark that could not be read counted as none, and an empty one was renamed over it. The tally was then ahead of the mark, as in a copy.

**Fix.** Root gives those files to the owner of their folder. A coordinator that may not read the mark or the tally stops, names the file, and changes neither.

A long run as root also leaves new files of etcd's. Another tester (a model) showed that such a log counted as damaged, as in 0.3.0, so that the refusal advised a backup where `chown` would have kept every job.
A log that may not be read is now an error too, which names its folder. The test is `OwnedFolder.ALogThatMayNotBeReadIsAnErrorAndNoDamage`.

**Not changed.** While its log can be read but not written, a disk counts as damaged. Mend the owner and restart the coordinator.

**Cost.** None.

**Tests.** `OwnedFolder.AMarkThatMayNotBeReadIsAnErrorAndNotAMissingOne`, and `ARunAsRootLeavesTheMarkToTheFoldersOwner`, which runs only as root.
I saw the new tests fail without the fix.
