# A deep queue that can time out got no verdict
State: fixed

Found by the measurement of the wide night (a model). It came with the fix of [29](verdicts-29-hang-trace-not-minimal.md), and was in no release.

**How it showed.** `fetch-add-tail` with a window of 16 took 0.3.0 under 30 s, and had not ended after 860 s on 28 workers. I guessed that its raised bounds were to blame. But its first search already had 84,498 states to depth 30, for 36,188.

**Cause.** Every rest of a state is judged, and a time-out cuts a queue of 32 requests in some 600 ways. The rests shared one budget with the steps, and a state that passed it took small steps, as did most that followed.

A ring of my own, with the default `atomics = any`, showed a second cause. Each acknowledgement before a time-out ran its own atomic, and each of those chose anew which writes had passed it. That is 3.5 times the work for each further message, all of it ending in the same states.

**Fix.** The rests after each error have a budget of their own, within 16 budgets and the same memory. Acknowledgements are chosen last first, and take their atomic before the earlier acknowledgements, so that only one atomic holds others up.
Neither changes which runs there are. My first try listed the end's service before its acknowledgements, which changed nothing: that service is the other direction's.

Both rings have the states that they had in 0.3.0. Of 120 random rings with windows of 8 or 12, each that 0.3.0 decided in 3 s got the same verdict within 30 s.

**Cost.** A state of such a ring takes three to five times as long as in 0.3.0. One whose rests pass even the new budget wastes up to 16 times as much before it takes small steps.

**Test.** `Limits.ADeepQueueThatCanTimeOutStaysPulled`. Both of its variants passed 500 states before the fix, and have 34.
