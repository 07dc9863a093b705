# `drain --wait` never returned for a worker of another build

State: fixed

**Found by** a tester of the operator's tools (a model). Every worker is of another build once the coordinators have been upgraded.

**Cause.** Such a worker was listed as `other build` whatever the roster said, and the command waits for `drained`.

**Fix.** One that was drained is listed as `drained`. It can hold no work of this build, so a new scheduler need not wait to hear from it.

**Cost.** Its build shows only once the drain is undone.

**Test.** `Unequal.AWorkerOfAnotherBuildCanBeDrained`, seen to fail without the fix.
