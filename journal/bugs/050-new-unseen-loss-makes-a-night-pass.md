# Power cuts made a night with a violation pass

State: fixed

**Found by** the tester of the fixes to jobs (a model).

**How it showed.** A job that was expected to be `incomplete` lost its worker and its scheduler together, several times. It ended at `max_time` with no recovery, and the night passed.

**Cause.** Only a scheduler that saw a member go counted the loss. By reading, a job that a revocation began again also kept the time of its void work as spent.

**Fix.** The note of a job with a `max_time` says whether it has a group. A new scheduler that finds members missing counts a recovery, so the night is undecided. A job that begins again has all its time.
A second reader (a model) saw that a job which is set aside can lose its logs unseen too. So whenever a job has had no group, its way back to its best level is free.

**Cost.** One more note for such a job whenever it gains or loses its group.

**Test.** `Deadlines.AMemberThatIsLostWithTheSchedulerCountsAsARecovery`, `Deadlines.AJobThatARevocationBeginsAgainHasAllItsTime`, `Deadlines.WorkThatIsLostWhileTheJobHasNoGroupCountsOnce`.

The open level of a loss that nobody saw is not refunded, so such a job can still end at `max_time`. Its night is then undecided.
