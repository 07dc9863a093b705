# A notice or an id was replaced by a value that its reader cannot take

State: fixed

A tester of the core (a model) read the two range analyses, and sent records as notices and ids. Two broken variants were `safe`, and a correct ring had a trace that did not replay.

A record's field keeps its declared range as an operand, while the variable that receives it is narrowed to the values that can really come. Value classes took their stand-in from the wider range, and so did the blank
of a dead id. The receiver's code was not made for it: a remainder was unsigned, and a variable spilled.

I did not make the two analyses agree, since the next difference would do the same. Each rule now tests what it needs: a notice's classes hold only values that every receiver's variable has, and ids are blanked only if
every poll's variable has the blank. The other stand-ins come from the type of the word or variable itself.

It costs states only where ids are such records. Tests: `tests/litmus/record-notice-keeps-a-value-that-was-sent.ring` and `record-id-of-an-error-fits-its-variable.ring`, each with a planted bug.
The same tester showed the posting side of `verdicts-08-large-id-taken-for-a-count.md`, whose fix covers it.
