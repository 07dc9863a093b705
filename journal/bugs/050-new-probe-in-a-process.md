# An optional probe of a process hides a lost message

State: open

Found by a tester of the fixes to `abort` (a model). The same thread is `stuck` as a service. 0.5.0 has it too.

**Cause.** The `abort` of a process with no goal counts as a way out if any run comes to it, as the manual says.

**Fix.** None yet. To treat it like that of a service would [change 48 litmus lines](../when-a-protocol-may-give-up.md), in place of 33.

**Test.** A test in `tests/known_issues/test_false_safes.py` is expected to fail.
