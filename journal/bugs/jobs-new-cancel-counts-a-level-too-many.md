# A job that was cancelled just after its search ended had one level too many

State: fixed

**Found by** a tester of the cluster (a model). 0.3.0 has it too.

**How it showed.** With a `max_depth` of 20, a cancelled job's result had depth 21 and 2,024 states, where it has 20 and 1,771 with no cancel. No verdict was affected.

**Cause.** A search learns that it has ended by closing one more level, which its outcome leaves out. The scheduler took its figures from the leader's progress, even when it had the outcome.

**Fix.** It takes them from the outcome. A cancel that comes during the last audit, before there is one, can still count that level, which was searched whole.

**Cost.** None.

**Test.** `Blame.AJobThatIsCancelledOnceItsSearchHasEndedHasThatSearchsCounts`, which was seen to fail without the fix. The tester's script passed twice, with 31 cancels.
