# Changed tests: `max_time` counts processor time

These tested [a mechanism that is gone](../bugs/050-81-pause-makes-a-night-pass.md).

- `test_pauses_are_not_among_the_seconds_that_max_time_limits` looked at a result's `seconds`, which are by the clock again, as in 0.5.0. `test_a_search_has_the_processor_for_all_of_its_time` has the same pauses, and busy programs too. It checks the limit itself, against the kernel's account.
- `OneWorker.TellsHowLongOtherJobsAndProgramsHadTheCore` read the denied share. Its replacement reads the time spent in the same cases, and in a wait for memory.
- The scripted and modelled workers report the time that they spend. Three tests of `Deadlines` set that, and no longer a pulse, an idle time or a denied share. Their assertions are the same.

Three more changed with other fixes to jobs:

- A test of the job store demanded that a note of 2 MiB be [skipped silently](../bugs/050-new-large-note-is-called-saved.md). It now demands a refusal.
- `test_a_violation_at_a_limit_counts_the_states_of_its_last_search` is no longer expected to fail. It has a smaller variant, and demands the exact counts of `--exhaustive`.
- `test_the_weakenings_of_a_job_share_its_time` was expected to fail, and judged by `seconds` on the clock, which no longer tell what a job has spent. [Two tests](../bugs/050-k29-weakenings-multiply-max-time.md) replace it, one of the scheduler and one of `check`.

The simulator also charges half a step for each slice now, and the test of a voided follower waits for its `finish_by` directly.

**A second reader** (a model) ran the replacements of the first list, and found them at least as strict. Another read the three further changes and accepts them, but for a note: the test of the weakenings' time no longer runs on a real cluster.

Three changed with the last fixes to limits on time:

- `Deadlines.WorkersThatAreAwayCountAsIdleMembers` sent its workers away by a drain, which no longer counts for an ordinary job. Their links now close. Its times and assertions are the same.
- `Deadlines.TheWeakeningsOfAJobShareOneLimit` names the shared limit in each job, as the store now does. Its times and assertions are the same.
- `test_the_weakenings_of_a_job_share_one_limit` has its variant in a file, and also runs on a ladder, under a longer name.

A second reader (a model) accepts these three by reading, and notes that the first also gained 10 s before its submission.
