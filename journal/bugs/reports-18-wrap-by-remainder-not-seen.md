# "No `mod` value wrapped" was said of a position that wraps by `%`
State: partly fixed

Found by a trial as a demanding user (a model).

**How it showed.** `sent = (sent + 1) % M` kept the caveat however long it ran.

**Cause.** A wrap is seen only where a store has to reduce its value.

**Fix.** What gets a `%`, a `&` or a choice of 0 is left out of the caveat, unless it was seen to wrap. Turning the remainder
into a wrap was rejected, since that would change what the reductions do. A wrap by hand in an `if` statement still gets the
caveat: it cannot be told from a reset.

**Cost.** None.

**Test.** `test_a_value_that_is_reduced_by_hand_is_not_said_never_to_wrap` in tests/cli/test_statements.py.

**Expected to fail.** `test_a_wrap_in_an_if_statement_counts_as_one` in tests/known_issues.
