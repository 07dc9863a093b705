# `replay --on` did not end for a hang beside heartbeats

State: fixed

Found by a tester of the tools (a model). `check` found the hang in under a second, and `replay --on` the same file had said nothing after 240 s.

**Cause.** From each state that had matched all events, it began a search for progress of 200,000 states. Each was undecided, which was neither remembered nor counted.

**Fix.** An undecided state now goes to `find_hang`, which confirms every trace's hang. After three such states, or one that is too large even for that, the matching stops, and the search on takes over.

**Cost.** None where the first search decides.

**Test.** `test_a_hang_beside_heartbeats_is_found_again_on_a_variant` in tests/cli/test_statements.py. The earlier program gave no answer to it in 30 s.
