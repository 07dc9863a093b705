# An `any` of three values was called too large

State: fixed

A tester of proofs for any length (a model) guarded `any(2, min(4, MESSAGES - sent))` by a test of the distance to the end. The job ended with "more than 16,777,216 values".

The normal form forgets that distance while the thread rests at the `any`, so the range can be empty in a form, and its size was read as a huge number. In a proof that is now an alarm, which leads to fixed
lengths and to refinements. A real range that is too large still ends the job, at the first fixed length.

It costs nothing. Test: `Forms.RaiseAnAlarmAtAnAnyWhoseRangeTheyHaveEmptied`, and the planted bug `form-gives-up-at-empty-any`.
