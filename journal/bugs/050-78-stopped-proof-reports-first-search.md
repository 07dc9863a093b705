# A stopped proof reported only its first search

State: fixed

**Found by** the reader of the lists of promises and known issues (a model).

**How it showed.** The status showed millions of states, and the result 50,002.

**Cause.** During a proof the scheduler gave the counts of the opening.

**Fix.** At a limit on time it gives the plan the proof's own counts. At a cancel it gives the opening's depth and the greater count, unless the search is of a part.

**Cost.** None.

**Test.** `Deadlines.AProofIsStoppedWithItsOwnCount`, `Chains.AJobThatIsCancelledInAProofGivesItsStatesAndTheDepthOfTheOpening`.
