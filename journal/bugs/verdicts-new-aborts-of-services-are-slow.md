# A service's `abort` can make a search far larger or slower
State: open

Found by a tester of the fix of [verdicts-04](verdicts-04-abort-with-no-fault.md) (a model), whose price it is. No verdict is wrong.

**How it shows.**

- Rings that share only a path that can fail, and abort in services, are searched whole. Six of them took 690 states in 0.3.0, and now do not end in practice.
- A watchdog that counts 4,000 rounds before its `abort` took 0.7 s, and now had not ended after 25 s.

**Cause.** One part can fail the path on which another idles, so the parts alone would miss a hang. And beside such an `abort`, no search for a way is remembered, so each state of the countdown searches the rest of it.

**Fix.** Rings with paths of their own are parts again. No simple rule was found for the others, and the countdown was not attempted.

**Expected to fail.** The last check of `Parts.ServicesThatAbortAndNeverIdleAreProvedAloneThoughTheyShareAPath` in tests/job/parts_test.cc. Only a clock shows the countdown.
