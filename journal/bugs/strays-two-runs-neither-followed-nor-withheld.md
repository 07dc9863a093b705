# Two runs with strays were neither followed nor withheld

State: fixed

Found by a tester (a model), by reading the rules that [follow strays](../following-strays.md). Both variants had been `incomplete` before those rules, and became `safe`. No release had this.

- A responder that resets twice is rejoining, and a rejoining responder discards nothing. That is right if only its requester's present connection has used its numbers. But a copy from an earlier one can use them too,
  and a new write is then acknowledged and lost. With one reset the ring had a violation, and with two it was `safe`.
- A write of several words was withheld only while strays were left. After a wait for `quiet()` they are gone, but a copy may have left the responder ahead. It then discards the first packet, and fails at the second, which begins no write.

Both are `incomplete` again. To give the first a trace, a responder would have to remember whose packets left it ahead, which is one more bit in each state. That was not built.

**Cost.** No state changes. A correct ring is `incomplete` if it reconnects twice without a wait for `drained`, and its responder resets first while the requester is not in error.

**Tests.** `test_a_responder_that_resets_twice_can_still_lose_a_write`, and "they mix once the strays are gone" in tests/cli/test_strays.py.
