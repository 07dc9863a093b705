# `--all-kinds` left out the kinds that need a stray

State: fixed

**Found by** a tester of resets (a model).

**How it showed.** It listed an assertion, and not the invariant that a copy of an add breaks.

**Cause.** Strays were followed only in place of a `safe`. Default bounds had the same gap: none was raised once there was a trace.

**Fix.** The plan follows strays and raises hidden bounds until nothing is open. Where a bound is endless or visible, or runs stay out, the result's `reason` says that other kinds may exist.

A tester of that fix (a model) found two gaps. A first round with no violation still went to the usual plan, which stops at one. And nothing said that `starved` is not sought beside other kinds.

**Cost.** One more search for each raise, only with that option.

**Test.** `test_all_kinds_has_those_that_need_a_stray` in `tests/cli/test_open_runs.py`. The two after it have the bounds.
