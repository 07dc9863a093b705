# A service's `abort` could make a search far larger or slower
State: partly fixed; the rest: open

Found by a tester of the fix of [verdicts-04](verdicts-04-abort-with-no-fault.md) (a model), whose price it is. No verdict was wrong.

**How it showed.**

- Rings that share only a path that can fail, and abort in services, were searched whole. Six of them took 690 states in 0.3.0, and did not end in practice.
- A watchdog that counts 4,000 rounds before its `abort` took 0.7 s, and had not ended after 25 s.

**Cause.** One part can fail the path on which another idles, so the parts alone would miss a hang. And beside such an `abort`, only the last search for a way is remembered.

**Fix.** Such a part is searched a second time, with one `send` of another part on each shared path, which can fail that path at any time. The tester's six rings take 666 states.
I first looked for a rule that tells when no thread of a part can idle, and found none. Searching the parts in pairs would have squared their states.

A countdown is linear if its team is the only one with work. With two such teams it is still quadratic. One remembered search for each team would not help, since the other team's state is part of every state that is remembered.
That costs time and never a verdict, and only a clock shows it.

**Cost.** Such a part is searched twice, and its result counts both searches.

**Tests.** `Parts.ServicesThatAbortAndNeverIdleAreProvedAloneThoughTheyShareAPath` was expected to fail before. `Parts.AnAbortThatCanBePutOffIsJudgedInTheWhole` needs the second search.

**Also open.** Once such an `abort` is some state's only way out, and unless [a proof shows that runs are finite](../judging-cheaply.md), no poll is deferred and every thread may pause, since [either shortcut hid a hang](verdicts-new-hasty-search-misses-a-hang.md). That made one ring with failover seven times larger.
Six threads that each write once, beside a watchdog, took 256 states, where 0.3.0 takes 3. The hopeful search mends that. A tester of the reductions (a model) saw a spinning watchdog under `any` grow from 590 forms to 1,549,373; that was not followed up.

`test_a_services_abort_does_not_multiply_the_states_of_other_threads` in tests/cli/test_cheap_judging.py was expected to fail before.
