# Beside a service's `abort`, a deferred poll, an old value or an eager store hid a hang
State: fixed

Found by a tester who read the reductions (a model). It came with the fix of [04](verdicts-04-abort-with-no-fault.md). Two variants were `safe`, also with the second search, and `stuck` with `--small-steps`.

**Cause.** Two rules of pulling store a state that can do more than the one that it stands for: with polls still to take, or with more old values. Their argument was that a later step ends the difference, and that the state after it is stuck too.
Beside an avoidable end that is false. The later step can lead to the `abort`, and a run may idle for ever before it. I had taken over that argument for the hasty search without checking it rule by rule.

**Fix.** No poll is deferred in a variant with an avoidable end. And in a hasty search, a way counts only if it loads no old value; if only such ways exist, the job is searched with every step.
I went through the other moves of pulling. Each leaves a rest that is the very state that it stands for, up to budgets, which `stuck` ignores.
To take every step for all Arm variants with such an `abort` would have been less code, but makes plain rings hundreds of times larger.

The tester of that fix (a model) found a third gap, in merging, which I had not gone through. Only quiet states are judged, and a hang can be quiet only just before a store or a post, which was eager. Every rest after that step then comes to the `abort`.
Now every thread of such a variant may pause, as it does for `quiet()`, so no step that sets the fabric going is eager or follows at once.

**What failed.** After three gaps I tried a rule with a far shorter argument: a hasty search trusts no cut at all, and any state that has only cuts left sends the job to every step. It deleted code. But `cursor-rewind` with an adapter's death has such states,
and had passed 11 million states at the size below when I stopped it.

**Cost.** `cursor-rewind` with 4 slots, 8 messages and an adapter's death went from 285,228 states to 462,091 without deferred polls, and to 2,016,823 with pauses. Without a death it is unchanged, since its `abort` is then behind a failing assertion.
The larger search counts as [an open bug](verdicts-new-aborts-of-services-are-slow.md).

**Tests.** `abort-does-not-excuse-a-hang-behind-a-poll.ring`, `abort-does-not-excuse-a-hang-behind-an-old-value.ring` and `HastySearches.MeetAHangThatIsQuietOnlyBeforeAStore`. Each was `safe` before the fix.
The last was a litmus test at first, and failed the test that random runs find each of those: they judge no hang of over 128 states, and a smaller one did not show the bug.
