# Tests that the whole suite showed to be out of date

None is a fault test. A second reader (a model) found them as strict, but for the last, and did not see the second timer's.

| test | change | why |
|---|---|---|
| `dropped-atomic-fails-both-ends.ring` | Its counter wraps. | Strays are now followed for a shorter trace, and a copy of the add overflowed the counter before the assertion that the file is about. |
| `timer-starts-behind-earlier-stores.ring`, `timer-that-is-left-running-holds-nothing-back.ring` | Each states `stores`. | The suite compared a count at the default with one at a raised bound. |
| `Chain.PartsAreSearchedAloneWithAnyNumberOfThreads`, and the control of `test_a_probe_that_goes_on_over_a_failed_path_gets_a_verdict` | They state `notices`. | A stated `depth` no longer bounds the receives, and this is the upgrade step. |
| `test_steps_that_follow_no_stray_call_no_trace_minimal` | Deleted. | Small steps now follow strays, and `test_a_stray_gives_the_shortest_violation` demands that. |
| `Narration.OpensWithTheHazard` | It expects the new sentence. | The same rule. |
| `test_unfinished_jobs_are_searched_on_the_newest_fabric` | It expects fabric 6. | The version changed. |
| `test_no_older_release_is_named_outside_the_notes_on_upgrades_and_formats` | A line may say which release its figures are of. | Figures that could not be measured again must name their release. |
