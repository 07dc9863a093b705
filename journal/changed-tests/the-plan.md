# Tests that changed with the plan

No fault test changed. With [asking for sizes](../asking-for-sizes.md):

- `test_visible_bounds.py`, `test_first_wait.py` and `test_open_runs.py`: where a job had to find a bug at a larger size, it must now ask for the size, and most also find the bug once that is stated.
- `test_open_runs.py`: where a job had to find a shorter trace at another size, it must now doubt its own, and the test shows that the shorter one exists.
- Removed, since they tested only the order of the mixes or their joint coverage: six tests of `test_visible_bounds.py`, `test_a_cover_counts_in_any_mix_of_sizes`, `test_a_violation_stands_if_another_size_needs_smaller_steps`, and the known issue of too many mixes.
- `test_a_default_that_only_a_short_length_fills_gives_no_caveat` now fills a queue that no thread can see.

With [paying once](../paying-once.md):

- `Proofs.LevelsSayHowFarALimitLetsAJobGet` demanded the second search. Its successor demands that there is none.
- `Parts.LimitsHoldForAllPartsTogether` now expects `max_states` from the parts, in place of a search of the whole.
- `Chain.NoPartIsSearchedOnceRandomRunsHaveFoundAViolation` expects the limit for a shorter trace.
- `LookForProgress.OneThatIsStoppedGivesNoVerdict` had a variant that was `stuck`, so it stopped a replay and not that search. It now has a safe one.
- The simulator's proofs still go by stretches under a low limit, by an option of the plan.
