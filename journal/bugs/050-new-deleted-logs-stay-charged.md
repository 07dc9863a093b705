# Logs that somebody deleted made a worker small

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** After `rm -r` of a running worker's logs, a later job with a violation ended as too large.

**Cause.** The limit on disk got back only the size that a file had when the worker deleted it.

**Fix.** The worker keeps each job's charge, and gives that back. It measures a job's files again whenever it opens them.

**Cost.** One listing of a folder for each start of a member. Not measured.

**Test.** `RealFolder.LogsThatSomebodyElseDeletedAreNoLongerCharged`.
