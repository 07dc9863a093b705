# The audit of forms failed on seven proofs

State: fixed

The last release's journal left seven proofs in which a reachable state had no form, and guessed that each had a second one. The variants were not kept, so I wrote one for each cause, and both failed the audit.

- A turn flipped a dead lap bit of a private array. Dead values are now blanked again after every turn that moves anything.
- A turn changed phases in an `srd` placement queue, which is sorted by value. Nothing that travels over `srd` is a phase now.

Both then pass, so the guess was right: these cost states and hid nothing. The forms of the shared protocols are as before. Tests: `Symmetry.LeavesADeadLapBitBlank` and `Symmetry.LeavesASortedQueueInOrder`,
each with a planted bug. Random variants remain a weak test of turns.
