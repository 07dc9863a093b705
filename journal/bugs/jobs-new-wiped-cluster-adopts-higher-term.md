# A wiped cluster adopted members that ignored it

State: fixed

Found by a tester of the cluster (a model). The coordinators were wiped under running workers, and the same job was sent again. It
hung at the first change of its group.

**Cause.** The members had terms of a higher token, and so ignored every assignment.

**Fix.** A scheduler stops such members, and starts the job from their logs.

**Cost.** None.

**Test.** `Blame.AMemberFromBeforeAWipeIsNotAdopted`.
