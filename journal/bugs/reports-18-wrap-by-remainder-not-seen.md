# "No `mod` value wrapped" was said of a position that wraps by `%`
State: fixed

Found by a trial as a demanding user (a model).

**How it showed.** `sent = (sent + 1) % M` kept the caveat however long it ran.

**Cause.** A wrap is seen only where a store has to reduce its value.

**Fix.** What gets a `%`, a `&` or a choice of 0 is left out of the caveat, unless it was seen to wrap. Turning the remainder
into a wrap was rejected, since that would change what the reductions do. So is a value that an `if` tests against the end of its range, and
that one of the arms sets to 0. Any other 0 is a reset, and keeps the caveat.

**Cost.** None.

**Test.** `test_a_value_that_is_reduced_by_hand_is_not_said_never_to_wrap` in tests/cli/test_statements.py, whose two `if`s were seen to fail before, and `test_a_reset_is_no_wrap`.

A tester who read the reductions (a model) showed that a remainder still went unseen if it came by way of a variable or a routine's result. Those are now followed. Two more cases of the same test failed before that.
