# Steps beside an `abort` cost their square

State: open

Found by a tester of large and odd inputs (a model). A sender with 14,000 steps before its first write, beside a watchdog, is searched at 100 states a second.

**Cause.** Beside an avoidable end, the search for a way out remembers only that all runs are cut, and forgets that it found progress. So each state searches the whole way again.

**Fix.** None yet. The tester proposes to remember progress for the states on the way.

**Test.** `test_steps_beside_an_abort_cost_about_what_they_do_without_it` is expected to fail.
