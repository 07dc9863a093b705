# Beside a service's `abort`, a deferred poll or an old value hid a hang
State: fixed

Found by a tester who read the reductions (a model). It came with the fix of [04](verdicts-04-abort-with-no-fault.md). Two variants were `safe`, also with the second search, and `stuck` with `--small-steps`.

**Cause.** Two rules of pulling store a state that can do more than the one that it stands for: with polls still to take, or with more old values. Their argument was that a later step ends the difference, and that the state after it is stuck too.
Beside an avoidable end that is false. The later step can lead to the `abort`, and a run may idle for ever before it. I had taken over that argument for the hasty search without checking it rule by rule.

**Fix.** No poll is deferred in a variant with an avoidable end. And in a hasty search, a way counts only if it loads no old value; if only such ways exist, the job is searched with every step.
I went through the other moves of pulling. Each leaves a rest that is the very state that it stands for, up to budgets, which `stuck` ignores.
To take every step for all Arm variants with such an `abort` would have been less code, but makes plain rings hundreds of times larger.

**Cost.** `cursor-rewind` with 4 slots, 8 messages and an adapter's death went from 285,228 to 462,091 states. Without a death it is unchanged.

**Tests.** `abort-does-not-excuse-a-hang-behind-a-poll.ring` and `abort-does-not-excuse-a-hang-behind-an-old-value.ring`. Both were `safe` before the fix.
