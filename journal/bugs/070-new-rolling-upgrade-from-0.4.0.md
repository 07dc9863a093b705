# Coordinators of 0.4.0 and 0.5.0 could no longer be upgraded in turn

State: fixed

**Found by** the keeper of the known issues (a model), who held the changes since 0.7.0 against its promises. No release had it.

**Cause.** To make `src` smaller, the lines that let those releases call the peer port had been deleted, and the manual had been changed to match. But 0.7.0 promises a rolling upgrade from 0.4.0 on.

**Fix.** Those 25 lines are back as 0.7.0 has them.

**Test.** `peers_test.cc` holds the oldest release that counts. CI has no program of those releases, and `scripts/test-upgrade` was not run on them again.
