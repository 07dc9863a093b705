# One failed replay dropped what random runs had found

State: partly fixed

**Found by** a tester of jobs (a model).

**How it showed.** Three children of a worker were killed within a moment. The job then ran to its limit on time, and ended `incomplete`.

**Cause.** A find was news only once, and a failure of its replay was only logged.

**Fix.** It is offered again after half a second, doubling up to 32 s, on workers and in `check`.

**Cost.** A replay that can never fit is tried every 32 s.

**Test.** `Hunt.AFindWhoseReplayFailedIsNewsAgain`.

**Left.** A cancel or a limit on time does not wait for a find that has not yet replayed.
