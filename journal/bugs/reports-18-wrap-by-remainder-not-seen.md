# "No `mod` value wrapped" was said of a position that wraps by `%`
State: partly fixed

Found by a trial as a demanding user (a model).

**How it showed.** `sent = (sent + 1) % M` kept the caveat however long it ran.

**Cause.** A wrap is seen only where a store has to reduce its value.

**Fix.** What gets a `%`, a `&` or a choice of 0 is left out of the caveat, unless it was seen to wrap. Turning the remainder
into a wrap was rejected, since that would change what the reductions do. So is a value that an `if` tests against the end of its range, and
that one of the arms sets to 0. Any other 0 is a reset, and keeps the caveat.

**Cost.** None.

**Test.** `test_a_value_that_is_reduced_by_hand_is_not_said_never_to_wrap` in tests/cli/test_statements.py, whose two `if`s were seen to fail before, and `test_a_reset_is_no_wrap`.

A tester who read the reductions (a model) showed that a remainder still went unseen if it came by way of a variable or a routine's result. Those are now followed. Two more cases of the same test failed before that.

**Still open.** The tester of that fix (a model) showed four more ways to wrap unseen: an `if` in a routine, an `if` on a copy that is not `mod`, a subtraction, and a remainder that passes through a plain word.
The pass knows wraps by their shape, and there are always more shapes. Only the caveat is wrong, and it claims less than was covered. No further fix was tried.

**Expected to fail.** `test_a_position_that_wraps_in_a_routines_if_is_not_said_never_to_wrap` in tests/known_issues.
