# A plain deadlock beside three heartbeats got no verdict

State: partly fixed; the rest: open

Found by a reading of the journal and the documents (a model). The search for a way from the first state had the product of the heartbeats' states, passed its 128 MiB, and was undecided.

More memory would only have moved the cliff, and a limit that follows `--memory` would make the verdict depend on the worker. So the search now goes by teams of threads that cannot affect each other
(docs/design/stuck.md), as the replay already did. Heartbeats that share a lock or a queue pair are one team, and may still be too large. Such a team has no way but a violation, so the others decide.
The test that was shrunk from `mod 12` to `mod 9` has its old size again.

What stands: a clock that shares a word or queue pair with the waiting threads is in their team, and past 128 MiB the verdict is `incomplete`.

Cost: not measured apart from [29](verdicts-29-hang-trace-not-minimal.md). Tests: `LargeHang.IsFoundBesideHeartbeats`, `test_a_large_hang_under_an_assumption_replays`.

**Expected to fail.** `test_a_hang_is_found_beside_a_clock_that_shares_its_words` in tests/known_issues.
