# A pause of 5 s cost a proof all its open stretches

State: fixed

Found by a tester (a model), by reading. A calm fleet [promises](../../docs/promises.md#time) to sit out 12 s. The campaign had no proof by stretches, and could not read a job without a depth. There were three causes:

- The dealer dealt again after 5 s of silence. In a calm fleet it now waits 13.75 s from the last report, which may be 1.25 s before the pause.
- It named a suspect 5 s after that report, so the scheduler could take an idle member out 11.4 s into a pause. It now allows for the gap between reports.
- A pause in the middle of a step counted as work, so the member seemed slow, and could be left out for good. One such pause for each stretch is now passed over.

**Cost.** The first worker that falls silent for good in a calm fleet holds up its proof for about 8 s longer, as it does a search by levels. The others go on with up to 16 stretches each, which are kept only if it returns.

**Tests.** `Faults.InACalmFleetAShortAbsenceCostsNoSearch` and `Pauses.OneInTheMiddleOfAStepMakesNoMemberSlow` failed without the fix. The second cause was worked out on paper, and has no test.
