# One flipped bit could lose a finding or a coverage point

State: fixed

**Found by** a tester (a model), by reading what [the guards of states](../states-that-wait.md) left out. It has not been seen on a real machine.

**Cause.** One flag said that a level had a finding, a possible hang or a step that was given up, and it waited until the level's audit. One bit said that a bound had made a step wait. Losing either gave `safe`.

**Fix.** Each batch that leaves one of the three also counts an alarm, and the counts are added up beside them. A level with alarms must have ruled `safe` out by the end of the next round, or the check fails.
An ending says twice that it has a trail. After each batch, the points that were reached are copied as bytes of eight set bits, and they travel so. Members pool their points in the audit before a verdict.

**Cost.** One pass over the coverage points for each batch of 256 states. It was not measured.

**Not covered.** The batch in progress, a flip that sets a point, and the outcome once the search has ended. Nor is the level of a point that only one member knows and its own steps have not reached, as after a lone member's restart.

**Test.** `Checks.AFlippedBitLosesNoCoveragePoint`, `Checks.ASuspectThatIsLostFailsACheck` and `Checks.AnEndingThatHasLostItsTrailIsNotSafe`.
