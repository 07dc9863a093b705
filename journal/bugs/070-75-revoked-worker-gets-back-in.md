# A revoked worker got back in under a later id

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A container returned on a moved volume, and `revoke` missed the later id of a worker that had left.

**Cause.** A moved folder under a new host name kept no former id, and only the list of present workers knew which id came of which.

**Fix.** [The entry on renamed hosts](050-new-renamed-host.md) has it. It was made before this report, whose case was then run again.

**Test.** `test_so_is_one_that_is_no_longer_registered` and its neighbours.
