# A large part hid a shallow violation in another

State: fixed

**Found by** a tester of the scheduler's fixes (a model). The chain of parts had caused the first case.

**How it showed.**

1. The first part was safe and larger than the cluster. The job ended "does not fit", where `check` and 0.3.0 gave a violation at depth 16.
2. As in 0.3.0, `check` stayed for days in a first part of 1e12 states, beside a violation that `--exhaustive` finds in 0.4 s.
3. A job that was stopped in a part gave that part's depth, far past the violation, as the variant's.

**Cause.** In `check`, a lack of room is an outcome, on which the chain goes on to the whole. The scheduler ended the job without asking the chain. Parts were searched
one after another, each to its end. And a stopped job took its counts from whichever search was open.

**Fix.** With the note for a part's search, a worker sends the note for the whole, which the scheduler begins if the part does not fit. Parts take turns of 1.6 million states,
and then of 32 times as many each round, until one is left. Turns are counted in states, so the result still depends on the variant alone. A job that is stopped in a part gives the
count and depth of the short search of the whole.

**Cost.** A job whose part is too large fills the cluster twice before it ends. A part that uses up a turn is searched again from its start. By arithmetic that is
at most 2.03 times its states, if it is just over a turn, and nothing if it is under 1.6 million. Not measured on a night.

The forms of a length of `any` are still proved part after part. Those follow the short lengths, which are searched whole.

**Test.** `Chain.ALargePartDoesNotKeepAnotherFromItsViolation`, `Chain.PartsThatUseUpTheirTurnsAreSearchedAgainAndCountedOnce`, `Chain.ASearchThatIsStoppedInAPartGivesTheReachOfTheWhole`,
`Chains.AJobThatIsCancelledInAPartGivesTheReachOfTheWhole` and `Chains.TheWholeIsSearchedIfAPartDoesNotFit`, and two in `tests/cluster/test_chains.py`. The first four were seen to fail without the fix.
