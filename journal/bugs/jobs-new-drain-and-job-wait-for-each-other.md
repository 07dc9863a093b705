# A drain and a job waited for each other, after another worker had been away

State: fixed

**Found by** a tester of jobs (a model).

**How it showed.** A job needed two workers. One was away, and the other was drained while the job ran there. It ran out of room, and rightly waited. When the first came back, the job stayed `queued`, and the drain did not end.

**Cause.** The scheduler asked whether the draining worker alone was worth a try, and whether the one in service alone was. Only the rule for ending the job added them up.

**Fix.** A job goes back to its draining workers if they have untried room together with the workers in service. Only those count that it is sure to get, so that it cannot keep coming back to the same room.
At first that left out a worker that had died under it even once, as the tester found. But a job that is out of room takes such a worker too.

**Cost.** The drain lasts until the job ends.

**Tests.** `Drains.AJobThatIsTooLargeForADrainingWorkerIsTriedThereWithOneThatComesBack` and `Drains.AJobGoesOnWithADrainingWorkerAndOneThatDiedUnderIt`, which were seen to fail without their fixes.
