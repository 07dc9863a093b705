# A record of the wrong type was accepted in five places

State: partly fixed

Found by a tester of large and odd inputs (a model). They were a word's initial value, an arm of `?:`, a constant, and the values of both kinds of compare-and-swap.

**Cause.** Those places made no check, and a constant forgot its record.

**Fix.** They all make the one check, which looks into both arms. At first it also refused the variants of old traces, which a tester of the fix (a model) found. Those are now exempt.

**Left.** A tester of the fix (a model) found that another record still passes as a `param`, and through `any`, `max`, `+=` or the result of a CPU atomic. A test in `tests/known_issues/test_other_answers.py` is expected to fail.

**Test.** `FrontEndEdges.AnotherRecordIsRefusedWhereverOneBelongs`.
