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

The tester of that fix (a model) showed four more ways to wrap unseen: an `if` in a routine, an `if` on a copy that is not `mod`, a subtraction, and a remainder that passes through a plain word.
The pass knew wraps by their shape, and there are always more shapes.

**The last fix** turns the question round. It follows all that flows into a `mod` declaration, through variables, words, writes and notices, and doubts each statement there that is not known to keep or raise
the value. A constant is doubted only behind a test of the value or of a remainder, so a reset keeps the caveat. The caveat is withheld only if a run reached a doubted statement, so a ring that is too short to come to its `return 0` still gets it.

I did not take the proposal to note a wrap when a run lowers the value by over half its modulus. The old value is often dead by then, and in a remote word it is not at hand at all, so states would have had to keep it.

**Cost.** No states. My first draft and that of [the witnesses](../blame.md) went over all the code again for each finding, and took 98 s on a variant with 100 `mod` variables in 1,600 statements. It now takes 1.4 s, and 0.4.0 took 0.7 s. A doubted statement that lowers nothing costs the caveat, and never makes it untrue. A constant that is stored on a count which owes nothing to the value, as in `if (i == 3) { n = 0; }`, is still taken for a reset.

**Tests.** `test_a_routine_is_said_not_to_wrap_only_if_it_does_not` and `test_a_wrap_by_hand_is_followed_through_words_and_arithmetic`.

A tester of that (a model) showed five more: an inner loop's counter that starts again (`for (slot in 0..3) { n = slot; }`), a value that comes back as a completion's `id`, one from `any`, a `cpu_compare_swap` to 0, and a 0 that has a variable's name.
They are followed now, and are cases of the second test. So is `n -= n`: to subtract a position is doubted wherever the declaration itself is read.

That left the constant on a separate count, for which the sentence was untrue if the user meant a wrap. Its text is also that of a reset, where the caveat is needed, so no rule can tell them apart. The sentence now says what was checked: "wrapped by arithmetic".
