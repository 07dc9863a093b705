# One upgraded coordinator could stop the other two

State: fixed

Found by a tester of the job store (a model). It was cut off for 12 s, and then saved a job in an entry that the others could not read.

**Cause.** `JobLog::release_for` did not ask that two coordinators be upgraded.

**Fix.** It does now. The marker of a lost entry had the same fault, as it bore its writer's release. It now bears the first that had markers.

**Cost.** None.

**Test.** `Store.OnlyTwoUpgradedCoordinatorsLeaveTheThirdBehind`.
