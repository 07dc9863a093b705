# A drain that came just between two searches of a job could leave it queued

State: fixed

**Found by** a fixer of the scheduler (a model), while running the script of [a change of scheduler on a draining worker](jobs-new-failover-stops-chain-on-draining-worker.md) under load.

**How it showed.** The only worker was drained a moment after a job of many short searches had begun. In 3 of 33 tries the worker turned `drained`, and the job stayed `queued` for a worker in service.

**Cause.** When a search ended on a worker in service, that worker was told to forget the job, and the next search was placed by the next plan. A drain that came between the two
found a job with no member and no holder, which waits as a new one does.

**Fix.** The last search's workers stay the job's holders until the next one has a group. Until then, every plan applies the rule for draining workers that was applied only when the search ended.

**Cost.** The last search's logs stay on disk while the next one is queued. If the scheduler changes just then, its workers join the new group for a moment, to hand over logs that are of no use.

**Tests.** `Chains.AJobStaysOnAWorkerThatIsDrainedBetweenTwoOfItsSearches`, which was seen to fail without the fix. `Chains.AJobLeavesAWorkerThatIsDrainedBetweenTwoOfItsSearchesIfAnotherWillDo` guards the drain's end, and passed before too.
