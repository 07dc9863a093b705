# A one-line invariant compiled for minutes

State: partly fixed; the rest: open

Found by a tester of large and odd inputs (a model). It said that no two of 64 slots are equal.

**Cause.** Every read of an array was taken to be unsafe before its guard, so each `&&` got a cell and blocks of its own.

**Fix.** A constant index, which lowering has checked, is safe.

**A second fix.** A tester of that fix (a model) found that a computed index still had no verdict after 45 s. LLVM turns cells into registers in a time that goes by cells times blocks.
The sides of a short circuit, and of a value that wraps, now meet in a phi, and need no cell. With 56 slots and a computed index, a check took 62 s of processor time, and takes 1.4 s (once each, on a busy machine).

**Cost.** The count of cells refused some huge invariants at once, and those now compile. The one in the old test of that refusal takes 28 s. One with 40,000 signed divisions by a word takes 183 s and 1.8 GB.
So [that test has another variant](../changed-tests/compiling-for-hours.md), and [compiling still has no limit on time](core-15-compiling-has-no-limit.md).

**Left.** An index that can be out of range needs a branch for its check, and LLVM's time still grows faster than their number. With two such indexes, 4,096 terms take 7 s, and 16,384 over 40 s. Only a clock shows it.
A function for each group of terms might end that, and was not tried. Three tests of `test_isolation.py` rest on this slowness, and would then need another variant.

**Test.** `tests/cli/test_large_variants.py`.
