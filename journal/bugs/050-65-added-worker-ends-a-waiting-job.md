# A worker that was added while another rebooted ended a job

State: partly fixed

**Found by** the reader of the lists of promises and known issues (a model).

**How it showed.** The job fitted on all three workers, and ended as too large seconds after the third came.

**Cause.** Any newcomer was taken for the replacement of an absent worker, which was then struck off.

**Fix.** That guess still takes the worker off the list that users see, but jobs wait for it: 24 hours, or 15 minutes if it had SIGTERM or a `--lifetime`, or not at all if it had both. A worker that returns under another name is known by its id.

**Cost.** Where machines are lost for good with no SIGTERM and no `--lifetime`, a job that is too large for the fleet waits 24 hours, or until they are drained. That was so in 0.4.0.

**Test.** `Spot.AnAddedWorkerEndsNoJobThatWaitsForAnAbsentOne`.

**Left.** A machine that is stopped in order, stays away for over 15 minutes, and seems replaced, is not awaited. The `KnownIssue` test in `tests/scheduler` is expected to fail for that.
