# A cover in a routine that nothing calls was not required

State: fixed

Found by a tester who modelled protocols from the field (a model). A lost call took the only assertion with it, and "every statement" was covered.

**Cause.** Points were made as calls were inlined.

**Fix.** Each routine of the main file that was never inlined gets points that nothing reaches. Imports are left out, since a library holds routines for other variants.

**Test.** `tests/cli/test_empty_passes.py`.
