# A drain moved a job to a worker that could not hold it

State: fixed

Found by a tester of the workers and the scheduler (a model), and a tester of the operator's tools. A job on a worker of 3 GiB was
handed to one of 256 MiB, lost its search, and ended as too large.

**Cause.** Members were counted, each as large as the leader. A group that ran out of room during the move did not get its
draining member back.

**Fix.** `can_leave_drained` weighs the members that stay. A job's final size is unknown, so a move to much less memory needs room
for eightfold growth. A group that is out of room keeps all who were to leave. A job that outgrows the rest later waits for the
drained worker, also while that is being rebooted.

The first version still failed the script. The small worker joined as a spare and ran out of memory, the search went back to level 0,
and so looked small enough to move. So a job is weighed by its peak, and much smaller workers join a group only if it needs them.

**Cost.** A drain takes longer where the other workers are small: the job stays until it ends.

**Test.** `Unequal.ADrainMovesNoJobToAWorkerThatItWouldOutgrow`, `ADrainMovesAJobToAsManySmallWorkersAsItNeeds` and
`AJobThatOutgrowsTheRestWaitsForAWorkerThatWasDrainedForAReboot`.
