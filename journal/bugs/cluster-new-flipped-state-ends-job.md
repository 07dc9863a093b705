# One flipped bit ended a healthy job, with no retry

State: fixed

**Found by** a fault tester (a model).

**Cause.** A step from the changed state gave a value that did not fit. That threw `InputError`, and the search takes each such error for the variant's.

**Fix.** A spill throws `FailedCheck`. The worker leaves the job and is charged, and `check` searches again. Before any other error of a step ends a job, the member holds its frontier against what it filed.
See [states that wait](../states-that-wait.md).

**Cost.** A spill that is a bug in ringcheck ends its job only after three tries on a cluster, or four in `check`.

**Test.** `Checks.AFlippedBitChangesNoAnswerAndNamesItsMember`, `Checks.AFlippedStateIsNoErrorInTheVariant`, and the planted bugs `failed-check-blames-variant` and `bad-machine-goes-on`.
