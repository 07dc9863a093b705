# Tests that changed when the mixes of sizes were deleted

See [the decision](../asking-for-sizes.md). No fault test changed.

- `test_visible_bounds.py`, `test_first_wait.py` and `test_open_runs.py`: where a job had to find a bug at a larger size, it must now ask for the size, and most also find the bug once that is stated.
- `test_open_runs.py`: where a job had to find a shorter trace at another size, it must now doubt its own, and the test shows that the shorter one exists.
- Removed, since they tested only the order of the mixes or their joint coverage: six tests of `test_visible_bounds.py`, `test_a_cover_counts_in_any_mix_of_sizes`, `test_a_violation_stands_if_another_size_needs_smaller_steps`, and the known issue of too many mixes.
- `test_a_default_that_only_a_short_length_fills_gives_no_caveat` now fills a queue that no thread can see.
