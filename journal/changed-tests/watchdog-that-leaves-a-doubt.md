# A watchdog that leaves a doubt

Tests in `test_shortest_hangs.py`, `test_giving_up.py` and `test_chains.py` need a state that a hasty search leaves undecided. They use `abort-beside-a-heartbeat-is-a-way-out.ring` with `REPORTS=true`, whose watchdog posts.

The search [now decides that state](../bugs/050-new-probe-in-a-process.md). So `test_a_limit_in_the_search_for_a_hang_keeps_the_violation` failed for want of a doubt, and the others passed without meeting one.

The fixture's sender now has a `poll` of the watchdog's queue, which no run reaches. That brings the doubt back. No assertion or `expect` line changed.
