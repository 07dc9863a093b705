# A proof lowered a notice below its range, and the value spilled

State: fixed

A tester of proofs for any length (a model) numbered notices from 1, and the proof died of a segmentation fault.

There were two causes. The normal form lowered the least count to 0, and only the place that held it, a queue shared with words from 0, was asked whether it could be so. The first gap is now kept at or above
the lower bound of every word and notice. I first meant to give each number its own bound, but a dead value that the census lists would then have refused a case that real states have.

And a value outside its range set the bits of its neighbours. Every write of generated code now confines its value, its index and a queue's size, and notes a spill. A step with one gives no state: it is an alarm
in a proof, and elsewhere it ends the job as a bug in ringcheck.

With the large code model, these checks cost 17 to 35% of processor time, compiling included, on six middling jobs of the coupled night (0.2 to 1.4 s each, on a busy machine). Their states did not change.

Tests: `Forms.KeepANoticeAboveItsLowerBoundAmongLowerWords`, `Spills.*` and `GeneratedCode.EndsASearchAtASpillAndRaisesAnAlarmInAProof`. The planted bugs are `form-lowers-a-notice` and `spill-is-not-noted`.
