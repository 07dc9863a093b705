# `replay --on` said `harmless` though a violation followed
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A fix turned a hang into a corrupt delivery, and got the words of a right fix.

**Cause.** Only the old kind of violation was sought after the last event.

**Fix.** The search on for any kind, which ran only for `blocked`, runs here too.

**Cost.** Not measured.

**Test.** `test_a_fix_is_not_harmless_if_another_violation_follows` in tests/cli/test_statements.py.
