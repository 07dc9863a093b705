# One plan, and one rule for default bounds

**Problem.** A result was a JSON string that 23 places parsed, and six files chose a job's next search. Default bounds were raised only after a round had ended
`safe`, each by a rule of its own. So they decided answers: [four wrong ones](bugs/verdicts-default-bounds-decide.md) came from that.

## The plan

`JobPlan::next()` takes a typed outcome, and gives the next search or a `JobVerdict`. Three things were weighed.

| question | chosen | not chosen |
|---|---|---|
| How does a pure function replay a trace? | It is handed `Errands`, whose answers depend on the question alone. Tests run them in their own process, so the simulator's jobs now follow the real plan. | A state of the plan for each replay, sample and probe. Each would be a round trip through the scheduler. |
| Where does the search with larger bounds run? | As an errand, by the ordinary search on one thread. The second loop over levels is gone. | On the job's group. A `safe` would wait in a note, and a search that decides nothing could lose it to a cancel or a full fleet. |
| What does a note keep of a violation? | Its path. It is replayed again if nothing shorter turns up. | Its trace, which can have hundreds of MiB. |

The larger search used to count work, and now counts states. That brought [an old bug](bugs/verdicts-new-larger-bounds-search-does-not-end.md) back until it ended at a doubtful state again.

## When to stop raising

A finite ring must be raised for as long as it takes, and a heartbeat must not be. Both look the same from inside a search: a step waits.

| option | what is wrong with it |
|---|---|
| A budget of states, as in 0.4.0 | It ends finite rings too. |
| No budget | A heartbeat with two values has 2^40 states before its first wait at 40 places, so it would take the job's whole limit to say "state the bound". |
| A budget, and a probe once it is passed | Each large job would repeat up to a million states. |
| **A probe before the second raise** | It is random, and can miss. Then the job only takes longer. |

The probe is a few seeded runs that starve the queue. It went wrong four times.

- It began at the initial state even for a hang, and seldom met the fault that led there. Two litmus hangs became `incomplete`. A hang is now probed from its own state.
- It ran for a number of steps that followed from the limit of 4,096 places. Beside `srd`, where listing the steps is quadratic, that took over a minute. A run now ends once its state stops growing, and its work is counted.
- It chose arms at random, so a loop that may end in each round always did. A random variant took 30 s where 0.4.0 took 1. In half of the runs, a thread now chooses the same way each time.
- "A run fills 1,024 places" let a sender of 5,000 messages pass for a heartbeat, and its false hang shipped. Where only threads drain the queue, they must now go round in a cycle.

Under `any`, one answer for the whole job made fixed lengths count as skipped, since forms can wait for ever where each length does not. They have answers of their own.

## Hangs beside a heartbeat

Such a hang has a wait at every size, so strictly it is undecided, and 0.4.0 reported it. To lose it would be worse than to report it with the room that was tried.
A heartbeat in a team with no work does not count at all. For the rest, the result says how much room the hang was confirmed with.

## What `depth` still states

`depth` states the receives of an end without a pool, as documented. It no longer states a pool's notices. I first made it state no stale requests either, and a plain
retry loop with `reset` and `depth = 4` went from `safe` to `incomplete`. So those are raised while that can end, and otherwise the stated `depth` sets them as before.

## Late receives

They are not raised at the first missed receive. That would report each such bug in a program with 30 times the states, and with a longer trace. The violation is kept, and a search with late receives goes only to its depth.

## How it was checked

About 980 random variants that state neither bound were each held against the same variant with `stores = 12` and `unplaced = 14`. None differed in its verdict, and no `minimal` trace was the longer.
Only 34 of them had a bound raised. Two were over ten times slower than before: the loop above, and a hang that took 14 s to confirm with more room.

## Cost

Processor seconds of `check --workers 1`, once each, on a busy machine, between two builds with `-O1` that differ only in this change. Each safe job that both finished has the same count of states.

| jobs | before | after |
|---|---|---|
| `examples/night.json`, 22 jobs | 18.6 | 16.8 |
| the 6 of `bench/held-out/middling.json` | 31.5 | 18.3 |
| 10 safe jobs of `bench/wide-night/middling.json` | 96.7 | 53.4 |
| `standby-replay` with 2 faults, whose last wait comes late | 51.5 | 62.9 |
| 10 safe middling jobs of the coupled night | 23.3 | 24.9 |

A violation now costs its earlier searches, and has more room:

| violation | depth before | after | seconds before | after |
|---|---|---|---|---|
| `standby-replay`, `NO_CLOSE` | 51 | 48 | 26.1 | 14.3 |
| `cursor-rewind`, `OLD_LINK_OPEN` | 55 | 51 | 3.6 | 10.3 |
| `rendezvous`, `RELEASE_ON_POST` | 59 | 54 | 0.7 | 1.8 |
| `credit-ring`, `ONE_TOO_MANY` | 234 | 234 | 1.0 | 2.1 |
| `faa-revoke`, `BUG=3` | 39 | 38 | 1.9 | 2.4 |
| `srd-reorder`, `BUG=2`, with no `unplaced` stated, on 4 threads after | 54 | 53 | 7.5 | 42 |

Five of those six were called `minimal` before, and were not.

At the wide night's size, `NO_CLOSE` is now at depth 71, and was at 78. That took 107,806,425 states and 1,058 processor seconds on 4 threads.
