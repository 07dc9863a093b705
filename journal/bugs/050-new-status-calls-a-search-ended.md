# `status` says that a search has ended while the job searches past refusals

State: open

**Found by** a reader of the changes (a model). It was not reproduced.

**Cause.** The scheduler goes by whether the group has sent an outcome. The leader then judges a doubtful `abort` by a search of its own, as part of making the result, and the scheduler is not told of that.

**Fix.** None was tried. No result is affected.

**Test.** None.
