# Taking a level back froze a worker

State: fixed

Found by a tester of the workers and the scheduler (a model). After a peer was lost, one step took a minute at 58 million states,
and passed `--hang-limit` at 233 million.

**Cause.** The open level was erased in one call, with a read of the disk for each state that had overflowed. Often the plan then
had no use for the result.

**Fix.** A member erases about a thousand states in a step, and answers the leader's survey meanwhile. If the plan does not go on
from its memory, it stops and frees that.

**Cost.** None. A recovery that goes back further no longer pays for the erasing.

**Test.** `LongSteps.ALevelThatHasOverflowedIsTakenBackALittleAtATime`, which counts the reads in a step.
