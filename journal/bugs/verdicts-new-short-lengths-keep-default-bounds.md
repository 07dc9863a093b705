# Under `any`, a default bound still decided a `safe` at a short length

State: fixed

**Found by** a tester who read the reductions (a model), as four finds with one cause.

**How it showed.** A ring with a path of its own for one message, behind `const SHORT = MESSAGES <= 1`, was a violation at `MESSAGES=1` and yet "safe for every MESSAGES". So was one whose number of queue pairs
depends on the length. A violation at length 3 said "It is safe with every lower MESSAGES", which a raised bound refuted. And `--assumptions` and `Assumes` left out what only a short length felt.

**Cause.** My chain of rounds asked all its questions of the program for the long lengths, from which constants have removed the code of the short ones. A queue pair with no posts there passed for a probe
that nothing reads. And a raised bound was a `-D` for the whole variant, so a length that lacked its queue pair was refused, which the plan takes for "the variant has no such length".

**Fix.** Each fixed length is now built as written, judged by its own code, and raised by itself before the next is searched. One that never stops waiting counts as not decided, so that it hides no plain
violation at a later length. What the model assumes of a short length is added to the result, and the weakenings are those of every short length too.

**What failed.** My first fix only collected what the lengths needed, and raised the whole round afterwards. Six ordinary bugs of the examples then lost their "It is safe with every lower MESSAGES".

**Cost.** A fixed length at which a default makes a step wait is searched at least twice. Not measured.

**Tests.** `test_a_short_length_with_code_or_queue_pairs_of_its_own_is_raised_too` and the three after it in tests/cli/test_default_bounds.py. All fail without the fix.
