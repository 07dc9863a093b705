# A change of scheduler can stop a job on a draining worker
State: open

Found by a tester of the scheduler (a model). It is what is left of [a drain between two searches](jobs-new-drain-stops-chain.md).

**How it shows.** A job of several searches runs on a draining worker, and no other can hold it. The scheduler changes just after the next search has begun. The worker turns `drained`,
and the job is `queued` until the drain is undone.

**Cause.** A search starts before its note is saved. The new scheduler has the earlier note, so it tells the worker to forget a search that it does not know. The job then starts as a trial,
which takes only workers in service.

**Fix.** None was attempted, for lack of time.

**Expected to fail.** The last check of `Chains.AJobStaysOnADrainingWorkerThoughTheNoteOfItsSearchIsLost` in tests/scheduler/failures_test.cc.
