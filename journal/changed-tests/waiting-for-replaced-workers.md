# Scheduler tests that changed with the fixes to shortages and the roster

| test | change | why |
|---|---|---|
| `Spot.ATooLargeJobDoesNotWaitForAWorkerThatWasReplaced` | Now `...WaitsForAReplacedSpotMachineOnlyAsLongAsARebootTakes`: the machine has a lifetime, and the job must end between 800 and 1,000 s, where it had to within 600. | It demanded [the bug](../bugs/050-65-added-worker-ends-a-waiting-job.md). |
| `Chains.TheWholeIsSearchedIfAPartDoesNotFit` | Now `ThePlanIsAskedAfterEachSearchThatDoesNotFit`, with three shortages in a row. The scripted and modelled workers, and the simulator's, answer such an outcome. | [Notes hold no fallback](../bugs/050-60-cluster-skips-the-last-resort.md). |
| Those of shared code and its sources | Deleted. | [So is that code](../bugs/050-k14-worker-key-runs-code.md). |
