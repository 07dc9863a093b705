# One failed replay dropped what random runs had found

State: fixed

**Found by** a tester of jobs (a model).

**How it showed.** Three children of a worker were killed within a moment. The job then ran to its limit on time, and ended `incomplete`.

**Cause.** A find was news only once, and a failure of its replay was only logged.

**Fix.** It is offered again after half a second, doubling up to 32 s, on workers and in `check`.

That left a cancel or a limit to drop a find between two tries, or during one. So a worker now tells the scheduler of a find before it replays it. Whatever stops the search from outside hands that find to the guest that makes the result.
`check` replays it once its search has stopped, and says `no_trace` if that fails too.

**Cost.** A replay that can never fit is tried every 32 s. A cancel or limit can wait for one replay.

**Test.** `Hunt.AFindWhoseReplayFailedIsNewsAgain`, `Deadlines.ALimitOrACancelFirstReplaysWhatRandomRunsHaveFound`, `test_a_cancel_replays_what_random_runs_have_found` and `test_so_does_a_limit_of_check`. No test has a lack of room stop the search.

Ctrl-C gives that replay only the 0.7 s in which `check` must end. A find that is still being shrunk has not been offered, and is not awaited.
