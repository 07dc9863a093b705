# A drain ended a job that fits as "does not fit", beside a long neighbour

State: fixed

**Found by** a tester of the scheduler (a model).

**How it showed.** Two jobs shared the only worker, which was drained. One kept running out of room beside the other, and after five minutes ended `incomplete`. Alone there it is `safe`.

**Cause.** After five minutes, a try beside other jobs counted as a try with the whole worker, so that two jobs could not crowd each other for ever.

**Fix.** Such a try never counts. If the neighbour is on a draining worker, or is still there after five minutes, the job gives up its group until that neighbour has left, and then has both of its tries.
A job that waits has no members, so no two wait for each other. A first fix did this only for a job with no worker in service.

A job could also lose a draining worker that it needed in two other ways, which a fixer (a model) found in the model of the fleet. It then waited a day for that worker, and ended as too large.

- After it had lost or given up its group, the worker was called in only to hand over its logs. It now stays, unless the others can do without it.
- Its logs there were deleted for another job's second try, and with them went its way back. It now stays a holder.

**Cost.** A job that waits holds up the drain, and goes back to its checkpoint. Not measured.

**Tests.** `Unequal.AJobIsFoundTooLargeForADrainingWorkerOnlyOnceItHasHadItAlone`, `Unequal.JobsThatCrowdEachOtherOnADrainingWorkerHaveItInTurn`, `Unequal.AJobThatLosesItsGroupGoesOnWithTheDrainingWorkerThatItNeeds`
and `Drains.AJobComesBackToADrainingWorkerThoughItsLogsThereHadToGo`. Each was seen to fail without its fix.
