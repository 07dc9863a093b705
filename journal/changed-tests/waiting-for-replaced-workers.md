# Scheduler tests that changed with the fixes to shortages and the roster

| test | change | why |
|---|---|---|
| `Spot.ATooLargeJobDoesNotWaitForAWorkerThatWasReplaced` | Now `...WaitsForAReplacedSpotMachineOnlyAsLongAsARebootTakes`: the machine has a lifetime, and the job must end between 800 and 1,000 s, where it had to within 600. | It demanded [the bug](../bugs/050-65-added-worker-ends-a-waiting-job.md). |
| `Chains.TheWholeIsSearchedIfAPartDoesNotFit` | Now `ThePlanIsAskedAfterEachSearchThatDoesNotFit`, with three shortages in a row. The scripted and modelled workers, and the simulator's, answer such an outcome. | [Notes hold no fallback](../bugs/050-60-cluster-skips-the-last-resort.md). |
| Those of shared code and its sources | Deleted. | [So is that code](../bugs/050-k14-worker-key-runs-code.md). |
| `Blame.AJobEndsOnlyAfterItFailedOnThreeWorkers`, `Blame.AJobMustFailOnMostWorkersOrOnEight` | The job must now try the fourth of four workers. After five of nine, or eight, it must pause where it had to end. | They demanded [the bug](../bugs/050-k11-failures-end-a-job-early.md). |
| `Spot.AnAddedWorkerEndsNoJobThatWaitsForAnAbsentOne` | The worker that was stopped stays away for two hours, and not ten minutes. | Stricter. It takes the place of the expected failure. |
| `Deadlines.TheTimeOutlastsTheSchedulerAndAllWorkers` | 0.2 s pass after each power cut, before the 16 s of search. Its limits are the same. | A recovery now [waits for a note](../bugs/050-new-power-cut-is-not-counted.md). Each life had ended in the very tick in which its time was noted, so it fell short of that. |
