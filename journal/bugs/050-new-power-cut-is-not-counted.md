# A result's `recoveries` left out a power cut

State: fixed

**Found by** CI, in `test_a_job_goes_on_after_every_node_is_killed`. It failed only now and then.

**How it showed.** A job had four losses and a power cut, and its result said 4. Its verdict and count were right.

**Cause.** The result has the greater of two counts, and each could miss one. The search's own goes back with its checkpoint, which on a slow machine can be older than the last loss.
The scheduler's left out a loss that nobody saw, unless the job had a `max_time`; a loss in the second before the note was saved; and a loss in the same turn as a planned change. CI kept no logs, so which of these met is not known.

**Fix.** The scheduler's count is now whole. The note of every large job says whether it has a group, and a group hears of a loss only once the store has counted it. The test is unchanged.

**Cost.** A recovery waits for one write, as it already did whenever a new worker joined. Not measured. If a scheduler dies within a second of setting a job aside, the next counts one recovery too many.

**Test.** `Budget.APowerCutIsCountedAndSoIsTheRecoveryJustBeforeIt`, which counted 0 of 6 before.
