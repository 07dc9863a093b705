# A hunt made 7 runs in a minute

State: fixed

- **Found by** a tester with protocols from the field (a model).
- **How it showed.** `check` missed a result that lands a lap late, which `simulate` found in seconds.
- **Cause.** With no stream, the way out of a quiet state is the whole rest of the run, and runs asked for it again and again.
- **Fix.** Judging on the way takes a quarter of the work at most. A state in which a run ends by itself is always judged.
- **Cost.** A hang that a run passes through may be missed. The bug shows in about one run of a thousand, so this hunt, which now makes over a thousand, can still miss it: with a share of a half it did. `bench/find-bugs` finds all 24, as before.
- **Test.** `RandomRuns.JudgingHangsLeavesThemTheirShareOfTheWork`.
