# Tests that changed with locks and dependent loads

Read by a second reader (a model).

- `arm-dependent-load-is-ordered.ring`, `USE=FORWARDED`: the old case was wrong. With `i = 1` it loaded `slot[1]` twice, first by a dependent index, so Arm forbids its violation. The new one loads another array first, and still fails if a forwarded index orders a load.
- The same file, `USE=COMPARED`: new and right. In `aarch64hwreqs.cat`, `pick-addr-dep` orders only writes.
- `grounds_test.cc`: the row "only acquires" is outdated by design, and the new test asks that no fence is assumed. That test failed once the fence for a dependency was back. The program was wrong, and is mended.
- `known_issues/test_false_safes.py`, deleted: both of its cases are fixed. Two locks are in `Summary.NamesLocks`, and the lock that only acquires is `arm-lock-only-acquires.ring`.
- `known_issues/test_other_answers.py`, the dependent load in a loop: fixed, and now the default of `arm-dependency-is-followed.ring`.
- `errors_test.cc`: `atomic (w) { }` is still refused, with a new reason. As strict.
- `tables_test.cc`: dates go with memory, as old values do. It excuses nothing else.

Changed by that reader, and read by a third (a model):

- `test_assumptions.py`, "a choice of records": it expected `incomplete`, and the model now decides it. The `PICKED` forms of `arm-unused-value-holds-no-store.ring` ask for the verdicts.
  Finding: outdated by design, since the old text is now rightly `safe`. Stricter, as the new forms demand both verdicts. The other three held loads are still tested.
