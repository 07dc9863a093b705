# A worker in a crash loop kept jobs queued

State: fixed

Found by a tester of the workers and the scheduler (a model). Jobs waited for "the workers that ran it to come back" beside idle
workers, for as long as the loop lasted.

**Cause.** Every arrival prolonged the wait for more arrivals, and retired workers counted as missing.

**Fix.** A name that arrives twice in 15 s prolongs nothing, drained workers are not missed, and the wait ends after a minute in
any case.

**Cost.** If a fleet takes over a minute to come back, some jobs start without their logs, and get them handed over later.

**Test.** `CrashLoops.OneKeepsNoJobQueuedHoweverManyWorkersAreAway`.
