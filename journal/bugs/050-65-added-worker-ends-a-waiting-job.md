# A worker that was added while another rebooted ended a job

State: fixed

**Found by** the reader of the lists of promises and known issues (a model).

**How it showed.** The job fitted on all three workers, and ended as too large seconds after the third came.

**Cause.** Any newcomer was taken for the replacement of an absent worker, which was then struck off.

**Fix.** That guess still takes the worker off the list that users see, but jobs wait for it: 24 hours, or 15 minutes if it has a `--lifetime`, or not at all if it also had SIGTERM. A worker that returns under another name is known by its id.

**Cost.** Where machines are lost or stopped for good with no `--lifetime`, a job that is too large for the fleet waits 24 hours, or until they are drained. That was so in 0.4.0.

**Test.** `Spot.AnAddedWorkerEndsNoJobThatWaitsForAnAbsentOne`.

**What failed.** The first fix also took SIGTERM alone for a sign that a machine will not return, and waited 15 minutes for it. An hour of maintenance then ended the job. Only the operator's `--lifetime` now shortens the wait.
