# A violation that was found ended with no trace

State: fixed

Found by a reading of the journal, and then a tester of the workers and the scheduler (a model). A cancel during the replay, or a
worker of 256 MiB, turned a violation at depth 4,000 into `incomplete`.

**Cause.** The path stayed on the worker unless the replay failed, was never saved, and was dropped when the job was given up. The
replay itself kept a narrated event for each of 800,000 literal steps, only to write a few sentences of summary.

**Fix.** A worker tells the scheduler every sound outcome at once, and again after each Hello. The scheduler saves it in the job's
note, and saves the kind and depth as soon as the walk back begins. A cancel waits while there is such a finding, and `status`
says so. The summary now keeps what it needs as it watches, so a result is made without the events. If no registered worker can
hold the replay even so, the job ends with its path under `unreplayed`.

**Cost.** A cancel of a job that has found a violation now lasts as long as the walk and the replay, and as long as a new search
if the group is lost meanwhile. Under a scheduler that is under a second old, a cancel waits out that second. The case above took
642 MiB and 11.9 s in `check`, and now takes 146 MiB and 6.1 s.

**Test.** `Blame.AFoundViolationOutlastsItsWorkerItsSchedulerAndACancel`,
`Blame.ACancelWaitsForTheWalkBackThatANewSchedulerHasYetToHearOf`, and `test_a_long_trace_replays_on_the_smallest_worker` on real
processes.
