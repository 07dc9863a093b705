# `--all-kinds` can miss a kind behind several late receives
State: open

Found by a tester of [the fix for receives](verdicts-new-receive-passes-an-earlier-store.md) (a model). It came with that fix, and 0.3.0 lists both kinds.

**How it shows.** A thread stores, posts two receives and loads. A `final` fails only if the load passes the store. Beside an assertion that fails too, `--all-kinds` lists only the assertion. The verdict is right.

**Cause.** Late receives fill the default store buffer, which grows only after a `safe`. To give `--all-kinds` the room that `simulate` has should mend it. That was not tried.

**Expected to fail.** `test_all_kinds_has_one_that_needs_two_late_receives` in tests/known_issues.
