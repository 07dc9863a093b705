# A change of scheduler can stop a job on a draining worker
State: fixed

Found by a tester of the scheduler (a model). It is what is left of [a drain between two searches](jobs-new-drain-stops-chain.md).

**How it shows.** A job of several searches runs on a draining worker, and no other can hold it. The scheduler changes just after the next search has begun. The worker turns `drained`,
and the job is `queued` until the drain is undone.

**Cause.** A search starts before its note is saved. The new scheduler has the earlier note, so it tells the worker to forget a search that it does not know. The job then starts as a trial,
which takes only workers in service.

There was a second gap. The worker was told to forget one search before it was told to start the next, so a scheduler that died between the two orders left no sign of the job there.

**Fix.** A worker that stays with a job is never told to forget it, and one that runs an unknown search of a job is stopped and counts as its holder. A job that comes back with no
running group goes to its draining holders unless the workers in service could take over, by the rule that already held between two searches. That also covers a draining worker that restarts.

To save each note before its search starts would have cost a write for each search, and left the second gap.

**Cost.** The searches since the last saved note are repeated, as before. Logs of another search stay until the worker next opens them, or the job gets on elsewhere. Not measured.

**Test.** `Chains.AJobStaysOnADrainingWorkerThoughTheNoteOfItsSearchIsLost` and `...ThoughTheOrderToStartItsSearchIsLost`. Both were seen to fail without the fix. The tester's script passes.
