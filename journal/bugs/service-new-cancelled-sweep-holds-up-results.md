# One user's cancel of a sweep held up everyone's results
State: fixed

Found by a tester of the clients (a model), with each coordinator on one core.

**How it showed.** One user cancelled a sweep of 10,000 jobs. Another's cancel then took 23 and 33 s to act, in two runs, and a tiny job of his as long.

**Cause.** The scheduler saved results in the order of their jobs' numbers, at about 300 a second.

**Fix.** Users take turns: a result's place is the number of its user's that were unsaved before it. In one run of the same case, on a crowded machine, the other's cancel took 1.6 s.

A tester of that fix (a model) found that early traces and the list of workers still waited behind all results. So another user's cancel of a job with an early trace took 35.5 s, and `drain --undo` exited with 4.
Those now go with each user's first result.

The 10,000 themselves took 36 s to end, and [now take under 2](../slowest-answers.md).

**Tests.** `Blame.OneUsersCancelledSweepHoldsUpNoOtherUsersResult` and `Blame.ACancelledSweepHoldsUpNoEarlyTrace`. Only a clock shows the rest, so no test is expected to fail.
