# A drain stranded a job that was set aside, or whose replay had to be repeated

State: fixed

**Found by** a tester of the scheduler (a model).

**How it showed.** The only worker was drained. The job waited for a worker in service, and the idle worker stayed `draining`, as it held the job's logs.

**Cause.** A job went back to a draining worker only between two searches, or after a change of scheduler or the loss of a worker. It can lose its group in other ways.

**Fix.** Any job with no group, that no worker in service can take, goes back to the draining workers that hold its logs. It waits until they are idle, so such jobs come back one by one,
and it does not go back to room that has been found too small.

**Cost.** A repeated replay on a draining worker waits for the other jobs there. Not measured.

**Tests.** `Blame.AReplayIsRepeatedOnADrainingWorkerIfThereIsNoOther` and `Unequal.JobsThatAreSetAsideOnTheOnlyWorkerEndOneByOneWhileItDrains`, which were seen to fail without the fix.
`Unequal.AJobThatIsTooLargeForADrainingWorkerDoesNotKeepComingBackToIt` guards against a loop, and passed before too.
