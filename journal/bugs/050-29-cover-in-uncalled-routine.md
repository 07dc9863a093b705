# A cover in a routine that nothing calls was not required

State: partly fixed

Found by a tester who modelled protocols from the field (a model). A lost call took the only assertion with it, and "every statement" was covered.

**Cause.** Points were made as calls were inlined.

**Fix.** Each routine of the main file that was never inlined gets points that nothing reaches. Imports are left out, since a library holds routines for other variants.

**Left.** A tester of the fix (a model) found that a lost call to an imported routine still passes. A test in `tests/known_issues/test_caveats.py` is expected to fail. It also found that a call in an empty range counted as none, which is mended.

**Test.** `tests/cli/test_empty_passes.py`.
