# A smaller worker beside a large one made a proof `incomplete`

State: fixed

**Found by** a tester of the search (a model).

**How it showed.** One worker of 450 MiB proved what it and one of 256 MiB together did not.

**Cause.** One shortage of the small member changed the whole proof over to levels, which need more. What those held then ruled out the large worker alone.

**Fix.** The dealer stops dealing to members of that size while a larger one stays. For the case that the larger one is not in the group, a proof's second try begins by stretches again, and what it held by levels rules out no group.

**Cost.** A long proof that really is too large is searched once more by stretches.

**Test.** `Sizes.AValueThatIsTooMuchForOneMemberGoesToALarger`, `Room.AProofIsTriedOnTheLargestWorkerAloneWhateverItHeldByLevels`.

**Guessed wrongly.** At first only the members' logs were cleared for the second try. The small worker was then called in with its logs of levels, which change the group over again.
