# Changed tests: the plan, default bounds and pruning

Read by a tester (a model) who did not change them.

- `test_the_notices_of_a_pool_are_raised_too`, `test_the_default_bound_on_notices_invents_no_violation`: the old ones demanded that `depth` freeze a pool's notices, which was the bug. Each keeps its old verdict under `notices = 4`. Stricter.
- `test_endless_waiting_is_undecided_until_the_bound_is_stated`, `test_a_search_that_outgrows_its_budget_is_undecided`: 256 became 320, as `unplaced` no longer ends at 256. As strict.
- `test_a_state_that_would_be_too_wide_is_undecided`: it now demands the widest value that fits. Stricter.
- `test_a_hang_at_the_most_notices_is_undecided`: the limit moved from 255 to 4,096, so it needed a cheaper variant. That has no pool, so no test now reaches the limit with one. The code is the same for both.
- `test_the_first_round_lets_a_store_pass_a_load_across_a_receive_on_arm`: a job now goes on to shorten with late receives, so "nothing raised" is asked of `--reference` alone. It no longer shows which round of the fast engine finds it: slightly weaker, with cause.
- `test_a_late_bug_is_an_ordinary_violation_at_its_least_length`: it passes the raised bounds on to the fixed length, and still compares violation and digest. As strict.
- `test_a_sweep_and_its_junit_file`, `test_a_changed_trace_does_not_replay`: one more value in an exact comparison each. As strict.
- `chain_test.cc`: it states two bounds so that a job has one round, and now runs the real plan to its verdict. `test_parts_are_raised_too` has parts with raised bounds. Stricter.
- `Shard.UnitesTheSkipMasksOfRepeats`, the options of pruning in `test_check.py`, and its planted bugs went with pruning. `CompiledShard` now compares findings, transitions and coverage too. Stricter.
- `Room.OneFullMemberDoesNotStopAGroupThatHasRoom`: a record is smaller, so its 11 budgets are about 0.7 of the old. Each must still run out of memory and give the right answer. As strict.
- `Balance.ASlowMember...` and `Balance.AGroupThatWasSlowToLoad...`: `is_tree` gives the lanes the steps that pruning left them. Limits and assertions are unchanged.
- `GeneratedCode.FailsACheckAtASpill...`: a spill was an error of the variant, and is now a failed check, which is retried elsewhere. Outdated by design, and as strict.
- `test_parts_are_raised_too`: the first pilot raised five bounds there, so "two bounds" became "at least these two", which is weaker. The job raises just those two again, and the test now demands that.
- `expect_all_points` let a proof leave `stores` unnamed under any CPU, for seeds 116 and 134 of `--last-writes`. Both have `arm`, where a write on the way to a skipped rest pushes out an old value. It is now allowed only there, and the proof must have the same levels with four more places.
