# The trace of a hang was called minimal, and was not

State: partly fixed

Found by a reading of the journal and the documents (a model). A hang that was there from the start was reported at depth 5.

Pulled steps judged a state only once its threads waited or looped, and then only some of its rests. Now every rest of every state is judged, and a state with no rests still takes its events, to meet one that fails.
That deletes the seven rules for leaving rests out, on which three false `safe`s of this release had rested, and six planted bugs with them. A load no longer takes each order of a race just for the sake of those rests, unless it keeps old values.
Two planted bugs in that rule then survived, and have new litmus tests under `arm`. A third, that a guard which fails on a late word is no step, was caught by none of 2,250 variants. I took it out, and left the extra step in.
I had thought of a second search after each violation, to spare safe jobs the cost, but it would have kept those rules.

What stands: the depth is the least in pulled steps, and can still exceed that of small steps in two ways. A step that follows at once can set the fabric going, so that the quiet state before it is never stored: 5 of 1,200
random variants were one or two steps deeper for that. And under `cpu = arm`, a pulled state can hold an old value, and be stuck only once a load has ended it.

Cost, in seconds of CPU on one thread of a busy machine, one run each, `--exhaustive` and stopped at 500,000 states, for the first job of each file in the wide night and of the coupled night's middling jobs:

| job | before | after |
|---|---|---|
| failback-arm | 3.0 | 5.4 |
| failover-ring, which now has 28,206 states for 56,860 | 0.7 | 1.0 |
| nccl-port-failover | 6.3 | 8.5 |
| duplex-credits | 2.0 | 2.6 |
| mpsc-tickets | 1.7 | 2.2 |
| the other twelve, together | 20.7 | 21.7 |

Tests: `LeastDepth.*`. The comparisons of random variants now also demand that pulled steps meet a violation no deeper than small ones, except in those two cases.

A tester of the cluster (a model) showed that the second way has no bound: each load that follows makes the trace one step deeper.

**Expected to fail.** `test_a_shortest_hang_on_arm_needs_no_loads_that_come_after_it` in tests/known_issues shows that. The five variants of the first way were not kept.

Since the fix of [04](verdicts-04-abort-with-no-fault.md), any violation has `minimal` false if it lies deeper than a state in which only a service's `abort` is left and some thread can loop for ever.
That is mended where the thread that must give up uses only words and `failed`, and the CPU is not Arm: eager steps cannot change whether such a thread can move, so a loop in which it always can, and never does, is unfair.
`test_a_violation_behind_a_watchdog_and_a_heartbeat_is_known_to_be_the_shortest` failed before. To trust every thread would be a false `safe`, which `abort-waits-for-room-that-comes-and-goes.ring` shows; I saw it pass with that rule.

`test_a_violation_behind_a_watchdog_that_posts_and_a_heartbeat_is_known_to_be_the_shortest` is expected to fail. I considered stopping at the first doubt and taking every step from the start, which would always give a shortest trace.
But that search can be hundreds of times larger, so a violation that is found today would become no verdict.
