# Nights in which a later checkpoint turns up

The 250 simulated nights of proofs had to meet the event "stretches dealt from a checkpoint". It counts only a dealer that has begun, and then hears of a later checkpoint.
Once dealers first asked their members what they hold, none of those nights met it, and the test failed with every answer right.

Those nights keep their seeds and their other demands. That demand has moved to 150 more nights, whose every fault is a blackout. Only one of them meets it, so a change of timing can lose it again.
`Faults.ACheckpointThatComesBackLateIsTakenUp` scripts the case, and needs no luck.

That demand has since left the blackouts too, which keep their seeds and their judge as `ProofsKeepEveryPromiseThroughBlackouts`. Each of ten scripted nights must now meet it, in `AProofTakesUpALaterCheckpointThatComesBack`.
A second reader (a model) found that as strict, except that no night is sure to meet it after the coordinators have lost power too.
