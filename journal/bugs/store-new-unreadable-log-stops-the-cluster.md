# One log that could not be read stopped all three coordinators

State: fixed

Found by a tester of the commands and the tools (a model). [An earlier fix](store-new-one-run-as-root-needs-restore.md) had caused it.

**How it showed.** One coordinator had a log file of root's. At the next restart of another, all three waited at the gate for ever, and no log said why.

**Cause.** The error ended each round, after that round had stopped the other two.

**Fix.** Such a disk reports its high-water mark in place of its log, as one whose etcd fails already did. The others start without it if they hold all that it has vouched for. It logs the folder,
starts no etcd and sets nothing aside, and joins once the file can be read.

**Cost.** None.

**Test.** `test_a_log_that_may_not_be_read_stops_only_its_own_coordinator`, which fails on the build before.
