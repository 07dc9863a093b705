# One fault that struck both rails excused any `abort`

State: partly fixed

Found by a tester who wrote variants as a user would (a model). A standby with no `path` of its own was `safe`.

**Cause.** An `abort` asked whether each queue pair was struck, and not by how many faults.

**Fix.** States count the faults, and an `abort` needs one for each queue pair that it gives up for. A crash does for all those of its host.

**Cost.** Up to 4.4 times the states where a plain `abort` can follow two faults. A teardown needs one name. [The decision](../when-a-protocol-may-give-up.md) has the figures and the options.

**Test.** `tests/litmus/abort-needs-a-fault-for-each-rail.ring`, which fails on 0.5.0.

The budgets cannot serve as the count, since dead values and the search for `stuck` both blank them.

**Left.** A tester of the fix (a model) found that `abort(standby)` alone still passes with both rails on one path. No fix was tried. A test in `tests/known_issues/test_false_safes.py` is expected to fail.
