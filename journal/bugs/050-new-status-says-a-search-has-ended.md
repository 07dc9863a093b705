# `status` said that a running search had ended

State: fixed

Found by a tester of jobs (a model). During the search past refusals it said "for up to 50,000 states. This search has ended", and the job went on to 141,680 states.

**Cause.** That search runs on the reference checker, while a worker makes the result of an empty search that stands for it. The words were those of the empty one.

**Fix.** A job whose result is being made says so, and that this can take a search on the reference checker. The search past refusals no longer names the empty one's limit. Its own count is still not shown until it ends.

**Cost.** None.

**Test.** `Deadlines.AJobWhoseResultIsBeingMadeIsNotSaidToHaveEnded`.
