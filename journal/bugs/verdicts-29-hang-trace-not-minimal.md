# The trace of a hang was called minimal, and was not

State: fixed

Found by a reading of the journal and the documents (a model). A hang that was there from the start was reported at depth 5.

Pulled steps judged a state only once its threads waited or looped, and then only some of its rests. Now every rest of every state is judged, and a state with no rests still takes its events, to meet one that fails.
That deletes the seven rules for leaving rests out, on which three false `safe`s of this release had rested, and six planted bugs with them. A load no longer takes each order of a race just for the sake of those rests, unless it keeps old values.
Two planted bugs in that rule then survived, and have new litmus tests under `arm`. A third, that a guard which fails on a late word is no step, was caught by none of 2,250 variants. I took it out, and left the extra step in.
I had thought of a second search after each violation, to spare safe jobs the cost, but it would have kept those rules.

What stood after that: the depth is the least in pulled steps, and can still exceed that of small steps in two ways. A step that follows at once can set the fabric going, so that the quiet state before it is never stored: 5 of 1,200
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

Since the fix of [04](verdicts-04-abort-with-no-fault.md), any violation has `minimal` false if it lies deeper than a state in which only a service's `abort` is left and some thread can loop for ever.
That is mended where the thread that must give up uses only words and `failed`, and the CPU is not Arm: eager steps cannot change whether such a thread can move, so a loop in which it always can, and never does, is unfair.
`test_a_violation_behind_a_watchdog_and_a_heartbeat_is_known_to_be_the_shortest` failed before. To trust every thread would be a false `safe`, which `abort-waits-for-room-that-comes-and-goes.ring` shows; I saw it pass with that rule.

## The search for a hidden hang

The hang on Arm and the watchdog that posts are both mended by one more search, with every step and only to the depth of the violation, which is kept meanwhile.
[The design](../../docs/design/reductions.md#hangs) has the rule.

| option | why not |
|---|---|
| Take every step from the first doubt on. | That search can be hundreds of times larger, so a violation would become no verdict. |
| Search again after each hang, as a tester (a model) proposed. | An assertion at depth 14 can hide a hang at depth 5 just as well. And every large hang would pay, or lose `minimal`. So the first search notes whether an old value may have mattered. |
| Search small steps. | A `load_fence` is eager there, which leaves an old value if the write answers the thread's own store. |

The tester's hang goes from depth 22 to 4, where literal steps take 7.

**Tests.** tests/cli/test_shortest_hangs.py.

## A quiet state that a step passes

This way has no bound either. A thread picks an arm in which it hangs, and posts three writes to a word that an `invariant` reads. The posts join the choice, and each write is a step, so the hang had depth 4 for 1, and an assertion at depth 2 took its place.
I had blamed the steps that follow at once, but eager posts are enough.

A state that comes of a stuck one has no way out either. So a state that events alone do not bring to rest now gets the walk too, and if need be a short search. If both fail, the search for a hidden hang follows any violation.

| option | why not |
|---|---|
| Search again whenever some state was not quiet. | Safe jobs would pay nothing, but each large violation on `srd` would pay for a second search and lose `minimal`. |
| Cut the trace at its first stuck state. | That finds no hang on another path. |
| Let each thread pause before a post. | Every search would have more states. |

**Cost**, in seconds of CPU on a busy machine, one run each. Variants with no `invariant`, no `cover` of memory and only pulled queue pairs have few such states, and nine small jobs of the nights stayed within 0.15 s.

| job | before | after |
|---|---|---|
| srd-reorder, the middling `BUG=2` job of 2.4 million states, which stays `minimal` | 15.1 | 19.4 |
| srd-reorder with 12 messages, to 300,000 states | 3.6 | 4.2 |
| credit-ring with 3 rings and its `cover`, `--exhaustive`, to 300,000 states | 4.5 | 5.7 |
| the same with `--small-steps` | 2.9 | 4.2 |

`--small-steps` makes no second search, so its depth is still the least in its own steps.

**Tests.** `test_a_shortest_hang_needs_no_writes_that_are_posted_after_it`. The comparisons of random variants now let pulled steps be deeper than small ones only if the search has noted that a hang may show late.

## A long way out was taken for a hang

That fix broke two tests. Three threads that each count to 39 in a watched word need over 128 steps to end, so the walk and the short search both failed. The job lost `minimal`, and each state paid for both.
And random runs spent their counted work on these walks, for a note that they never read, and so missed a deep bug.

A state that is not quiet now gets a long walk before it casts doubt, and then a chain, unless a load can be old. The walk's exact length is remembered, so the states behind it stop after a few steps, and no answer depends on what is remembered.
Such states are skipped in random runs, after an undecided level, and once the note is made. To skip variants with no posts would be wrong: a buffered store sets the fabric going too.

| the three counters, 3.9 million states, one run each on a busy machine | time | `minimal` |
|---|---|---|
| before either fix | 6.0 s of CPU | true |
| with the first | stopped after 25 s on 4 threads, at 709,332 states | false, in the test |
| with both | 8.7 s of CPU | true |

Where a load can be old, a way out that only a long search would find still costs a search with every step.

**Tests.** `test_a_long_way_out_needs_no_search_for_a_hang` and `test_a_violation_may_lie_past_the_limit_of_depth`.

**Two more costs of the fix** showed as tests that passed their time limits. A long walk that ran out of steps was made again from each state, which took a loop of 40,000 rounds from seconds to minutes.
After one such walk, the chain now comes at once. And a chain from each busy state of `tests/cli/wide-state.ring` took a test from 23 s to 421 s, both on a busy machine. A state of over 1 KiB now casts doubt without one.
To cast doubt whenever a walk runs out mended both with one condition, but then the doubt depended on what a worker had remembered.

It still did where a long walk finds a way that the chain leaves undecided, since one walk that ran out barred all later ones. Now a state casts doubt only if both fail, and what is remembered picks only which goes first: the one that last found a way.
A loop of 40,000 rounds thus still pays for one long walk. To always begin with the chain would need no memory, but would give a chain to each state that a remembered walk now settles.
`test_minimal_does_not_depend_on_which_state_was_judged_first` failed before, in one order of its arms.
