# A failover that could never work passed by a plain `abort`

State: partly fixed

Found by a reader of the project's lists (a model). The receiver closed the standby along with the primary, and the variant was `safe`.

**Cause.** Any one fault excused a plain `abort`, and a `close` after a fault was not counted.

**Fix.** A plain `abort` gives up for the queue pairs whose errors led to it. A fault must have struck each.

**Cost.** Up to 4.4 times the states where a plain `abort` can follow two faults. A teardown needs one name. [The decision](../when-a-protocol-may-give-up.md) has the figures and the options.

**Test.** `tests/litmus/abort-names-what-it-gives-up-for.ring` with `PLAIN`, and `abort-after-a-failover-between-threads.ring`.

A failover that the aborting thread sees nothing of still needs names, since correct rings have the same runs.

**Left.** A tester of the fix (a model) found that a `reliable` standby where nobody answers still passes, as does a primary whose error is seen only by `drained`. No fix was tried. A test in `tests/known_issues/test_false_safes.py` is expected to fail.
