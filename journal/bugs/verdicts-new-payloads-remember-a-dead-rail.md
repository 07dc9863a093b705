# A payload behind a passed flag remembers when its rail died

State: open

It changes no verdict unless a search reaches a limit. A consumer scans every rail with `when (flag[r] > taken)`. The dead rail's flag is [passed](../leftovers-and-pieces.md), so its arm never runs again.
But the analysis takes each load to give any value, so the words that the arm would read stay live. Unless they go straight to `deliver`, or are only compared with the cursor, they keep the last message's number.
So does a flag that the arm loads again, as in `taken = flag[r]`. The states then grow with the square of the messages: 3,599 at 16 and 142,301 at 100, for a payload of two words that are compared with each other.

A proof could replace old values by a poison, and raise an alarm where a load keeps one. That was not built.

**Expected to fail.** `test_a_payload_behind_a_passed_flag_does_not_square_the_states` in tests/known_issues.
