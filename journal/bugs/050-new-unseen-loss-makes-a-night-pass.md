# Power cuts made a night with a violation pass

State: partly fixed

**Found by** the tester of the fixes to jobs (a model).

**How it showed.** A job that was expected to be `incomplete` lost its worker and its scheduler together, several times. It ended at `max_time` with no recovery, and the night passed.

**Cause.** Only a scheduler that saw a member go counted the loss. By reading, a job that a revocation began again also kept the time of its void work as spent.

**Fix.** The note of a job with a `max_time` says whether it has a group. A new scheduler that finds members missing counts a recovery, so the night is undecided. A job that begins again has all its time.

**Cost.** One more note for such a job whenever it gains or loses its group.

**Test.** `Deadlines.AMemberThatIsLostWithTheSchedulerCountsAsARecovery`, `Deadlines.AJobThatARevocationBeginsAgainHasAllItsTime`.

**Left.** The open level of such a loss is not refunded, so the job can still end at `max_time`.
By a second reader (a model), a job that is set aside and then loses its logs also repeats work on its own time, with no recovery counted. A night that expects `incomplete` can then still pass over a violation.
