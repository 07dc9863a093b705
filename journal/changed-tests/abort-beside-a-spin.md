# An expected failure that did not show its bug

`test_an_abort_that_no_run_can_put_off_costs_as_little_as_a_fair_one` stood for [a search that took every step](../bugs/050-new-abort-beside-a-spin-is-slow.md). It went on failing after the fix.

Its variant has 3,201 states both before and after that fix, against 1,273 with `fair abort`. So it showed only the ordinary cost of an `abort` that is not `fair`, which the manual states.

`test_a_timer_that_puts_no_abort_off_keeps_the_eager_steps` replaces it. That asks the result whether eager steps were off, for the part of the bug that is left. Its control is the same ring with no timer, which fails before the fix.

**A second reader** (a model) agrees: a count that the fix leaves as it was cannot have shown the bug.
