# An early trace was replaced by a longer one

State: fixed

Found by a tester of proofs for any length (a model). Random runs showed a hang at depth 1, and the verdict then had depth 10 and `minimal` true.

Random runs take small steps, and pulled steps met hangs late, which [29](verdicts-29-hang-trace-not-minimal.md) mends. The search can still end deeper after an undecided search for `stuck`, or in the two cases named there. Nothing compared the two depths, in `check` or in the job store. Now both
keep the early trace if it is shorter, with `minimal` false. A cluster does not reuse such a result, since the clock decided it.

Cost: none. Tests: `Store.AJobThatEndsWithoutAViolationGetsItsShortestEarlyTrace`, `Result.IsBehindAShorterEarlyTrace`.
