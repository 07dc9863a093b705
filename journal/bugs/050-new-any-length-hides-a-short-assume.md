# A proof for every length hid what a short one assumes or misses

State: fixed

**Found by** a tester who read the reductions and rules (a model).

**How it showed.** An `assume` cut every run of `N=1` ahead of an `assert(false)`. `N=any` said that it had covered every statement, with no caveat.

**Cause.** A constant such as `N < 3` is folded to false in the program of the forms, so that program lacks code which short lengths have. Coverage was kept only for the points that the forms have.

**Fix.** The statements, covers and assumptions that only short lengths have are added to the result's coverage. They give the usual caveats, and such a cover can be required.

**Cost.** Not measured.

**Test.** `test_any_length_tells_what_only_one_length_assumes_or_misses` in `tests/cli/test_open_runs.py`.
