# A timer that has expired waits for a later lease's stores

State: open

Found by a tester of the fixes to the fabric (a model). A second wait for it hides store buffering around a `start`. It is what is left of that call being [a fence](050-25-store-outlasts-grace.md).

**Cause.** Expiry heeds the stores ahead of every `start` of a shorter timer, even one that holds nothing back.

**Fix.** None yet. It needs one more bit of state.

**Test.** A test in `tests/known_issues/test_false_safes.py` is expected to fail.
