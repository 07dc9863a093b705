# A one-line invariant compiled for minutes

State: partly fixed; the rest: open

Found by a tester of large and odd inputs (a model). It said that no two of 64 slots are equal.

**Cause.** Every read of an array was taken to be unsafe before its guard, so each `&&` got a cell and blocks of its own.

**Fix.** A constant index, which lowering has checked, is safe. Very long expressions with computed indexes are still slow, which is [an older entry](core-15-compiling-has-no-limit.md).

**Left.** A tester of the fix (a model) found that with a computed index, the same invariant had no verdict after 45 s. A test in `tests/known_issues/test_sizes.py` is expected to fail.

**Cost.** Not measured.

**Test.** `tests/cli/test_large_variants.py`.
