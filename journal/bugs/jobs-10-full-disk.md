# A disk that something else had filled ended a job as too large

State: fixed

Found by a reading of the journal, and then a tester of the workers and the scheduler (a model). After two minutes the job ended
for good.

**Cause.** Running out of room beside a failing disk counted as evidence once those two minutes were over.

**Fix.** It never counts. The job keeps off that worker for 5 s, doubling up to 160 s, tries the others, and otherwise waits
and names the disk in `status`. It ends only if that goes on for 24 hours with no new level, and then says so. The time is kept in
the job's note, so new schedulers do not renew it.

**Cost.** A job may go on up to 160 s after the disk has room again.

**Test.** `FailingDisk.AJobOfFixedSizeLeavesItOrElseWaitsForIt`. It replaces two tests that expected the job to end.
