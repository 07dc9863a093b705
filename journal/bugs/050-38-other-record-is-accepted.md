# A record of the wrong type was accepted in five places

State: fixed

Found by a tester of large and odd inputs (a model). They were a word's initial value, an arm of `?:`, a constant, and the values of both kinds of compare-and-swap.

**Cause.** Those places made no check, and a constant forgot its record.

**Fix.** They all make the one check, which looks into both arms. At first it also refused the variants of old traces, which a tester of the fix (a model) found. Those are now exempt.

A tester of the fix (a model) also found that another record still passed as a `param`, and through `any`, `max`, `+=` or the result of a CPU atomic. Now a parameter keeps its record, an atomic gives that of its word, and one function lists the operands that the check looks into.

**Cost.** Not measured.

**Tests.** `FrontEndEdges.AnotherRecordIsRefusedWhereverOneBelongs` and `FrontEndEdges.AnAtomicGivesTheRecordOfItsWord`.
