# A drain handed a job that was set aside to a worker that was far too small

State: fixed

**Found by** a tester of jobs (a model).

**How it showed.** A job was set aside on a large worker, which was then drained. It moved to a small one, and the large one deleted its logs and turned `drained`. A second later the job was out of room, and waited for the drained worker.
A job that was running at the drain stayed, and was `safe`.

**Cause.** When a job got a group again, every worker with its logs was called in only to hand them over. The rule for leaving a draining worker was not asked.

**Fix.** A draining worker that is called in stays, unless the rest of the group can hold the job. For a job that only borrows a core, the workers in service must be able to.

**Cost.** Such a drain lasts until the job ends.

**Tests.** `Unequal.AJobThatLosesItsGroupGoesOnWithTheDrainingWorkerThatItNeeds` and, for a borrowed core, `Drains.AJobThatWasSetAsideIsNotHandedToATinyWorker`. Both were seen to fail without the fix. The tester's script passes.
