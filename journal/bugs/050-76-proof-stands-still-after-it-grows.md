# A proof stood still after it grew

State: fixed

**Found by** a tester of the search (a model).

**How it showed.** When a second worker joined after a minute, the states rested for 15 s or more.

**Cause.** A first scout runs from the initial state, and its stretch waited for it even when it had all its entries.

**Fix.** A stretch that has all its entries does without seeds. The scout keeps its place, and catches up in later waits.

**Cost.** Until it has, the members take turns, and gain little from each other.

**Test.** `Seeds.AScoutThatIsFarBehindHoldsUpNoStretch`.
