# A proof reached the length 0

State: fixed

A tester of proofs for any length (a model) took `min(MESSAGES, SLOTS)` after the last message, and the proof died of a segmentation fault.

Range analysis takes the length to be at least 1, but closing the first gap could make it 0, and the value below its range then spilled. A gap now closes only if the length stays at or above the least one
that the proof is for. Spills are confined too: see `verdicts-13-proof-crashes-below-a-lower-bound.md`.

It removes a few cases. Test: `Forms.NeverMakeTheLengthShorterThanItsLeast`, and the planted bug `form-lowers-the-length`.
