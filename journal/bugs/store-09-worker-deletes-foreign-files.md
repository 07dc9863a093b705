# A worker deleted other people's files in its folder

State: fixed

Found by a tester of the operator's tools (a model). With a home as its `--dir`, a worker deleted `trash/` and `logs/2026/`. Its test of the disk would also have deleted `logs/test`.

**Cause.** It took all that was under those two names for its own.

**Fix.** It lists, counts, moves and deletes only files that are named as a search's log names them, which is with a random number of 64 bits, or as in 0.2.0 and earlier. A folder goes only once it is
empty. A marker file would have needed the same test to adopt existing folders, and would not have saved files that are put there later.

**Cost.** Not measured: a pattern match for each file when a job starts or ends.

**Tests.** `RealFolder.LeavesOtherPeoplesFilesAlone` and `ClearsAwayWhatAnEarlierWorkerLeft`. The other tests of that file now give their files such names.
