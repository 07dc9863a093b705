# Correct variants get violations by the rules for `abort`

State: partly fixed

Found by a reader of the project's lists (a model). A plain `abort` beside a routine error is a violation, and a retry or a timer beside a live lane is `stuck`.

**Cause.** Each has the same runs as a broken variant, so only the user can tell them apart.

**Fix.** One line now always says which is meant: `abort(q)`, or `fair abort`. The violation gives that line and its place.

**Cost.** More correct variants need that line than before. [The decision](../when-a-protocol-may-give-up.md) has the counts.

**Test.** `tests/cli/test_giving_up.py` checks both messages.
