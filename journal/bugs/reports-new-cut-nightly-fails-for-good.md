# A report said "run it again" for good
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A `nightly` was cut short, and the edits that it had not sent were undone. The next run had nothing to
submit.

**Cause.** The newest job still said that more were to follow.

**Fix.** The last entry is then submitted again.

**Cost.** One more job, which can reuse its result.

**Test.** `test_a_run_that_was_cut_short_can_be_ended_with_nothing_left_to_submit` in tests/cluster/test_nights.py.
