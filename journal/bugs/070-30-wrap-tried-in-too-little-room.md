# The wrap was tried with bounds of at most 8

State: fixed

- **Found by** a reviewer (a model).
- **How it showed.** A ring of 16 slots that overruns at its wrap was `safe`.
- **Cause.** The copy had one search outside the plan, and "undecided" was read as "nothing found".
- **Fix.** Each copy is a job of its own, which raises bounds, follows strays and seeks fair cycles. An undecided one withholds the `safe`.
- **Cost.** A job whose copies cannot be decided is now `incomplete`.
- **Test.** `tests/cli/test_wraps.py`: `test_the_copy_gets_the_room_that_its_bug_needs`, `test_a_wrap_that_no_copy_can_decide_gives_no_safe`.
