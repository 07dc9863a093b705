# `ownership` was `safe` where `signaled` was computed and `frees = ack`

State: fixed

Found by a tester of the core (a model).

**How it showed.** With `signaled = n % 2 == 0`, a store to the source of an unsignaled `write_from` was `safe` on both engines. Another ring's trace did not replay.

**Cause.** Loans are counted by the places of the send queue, so an end that posts unsignaled requests needs `frees = poll`. The test for that asked whether the range of `signaled` starts at 0.
It runs before ranges are known, so it only ever caught a constant.

**Fix.** All but a true constant is refused, with the same message. Traces of earlier releases keep the old test, so that they replay. No other test in the lowering reads the range of an expression.

**Cost.** Such a variant must now say `frees = poll`, as the manual always asked.

**Test.** A case in tests/language/errors_test.cc, which the earlier program took.
