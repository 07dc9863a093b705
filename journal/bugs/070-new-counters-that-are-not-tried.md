# Some counters are not tried at their wrap

State: fixed

**Found by** the author of [the new tries](../wraps-without-guessing.md#what-is-still-not-tried) (a model).

**How it showed.** A ring whose counter goes back to 0 by a test against 65,535 is `safe` at a few messages, though it hangs at its wrap. That is true of its length, but other spellings of it are caught.

**Cause.** Only a `mod` type, a `%` or a mask marks a counter.

**Fix.** A wide range that rises, whose top the text tests for and that is set back, is a counter too. The moved start also passes the half of the modulus, where a signed comparison fails.

**Test.** In `tests/cli/test_wraps.py`, `test_a_word_that_is_wrapped_by_hand_is_tried_though_its_length_is_no_parameter`, and the rows with `BY_CHOICE`, `BY_RESET` and `0x80000000`.
