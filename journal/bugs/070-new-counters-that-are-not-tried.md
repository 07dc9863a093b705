# Some counters are not tried at their wrap

State: open

**Found by** the author of [the new tries](../wraps-without-guessing.md#what-is-still-not-tried) (a model).

**How it showed.** A ring whose counter goes back to 0 by a test against 65,535 is `safe` at a few messages, though it hangs at its wrap. That is true of its length, but other spellings of it are caught.

**Cause.** Only a `mod` type, a `%` or a mask marks a counter.

**Fix.** Not tried.

**Test.** `test_a_counter_that_is_wrapped_by_hand_is_tried_at_its_wrap`, which is expected to fail.
