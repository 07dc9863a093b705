# Induction by default

[The prover](induction.md) was behind a switch, had twice given a false proof, and was missing from the static program. Seconds below are processor time of single runs on a busy machine.

## Three more false proofs

All three were of the prover alone. A job also needs its smaller sizes, its mapped runs and its random runs to agree, and nobody tried whether those would have caught each.

| the lost runs | found by | had passed |
|---|---|---|
| Under `atomics = ordered`, a read that is sampled while a later atomic's update waits (593a0466). | The fourth reader. | Three readers, one of them minutes before, and 60,000 random variants. |
| Under `tso` and `rnr = fail`, all that follows `recv; mfence`. The receive goes through the store buffer, and in one move with the fence it could never be committed (0160d238). | The listing of outcomes below, in 2 of 6,000 races. | All four readers, and those variants. |
| A `revoke` that denies the copy of a completed read (bcda2dd0). It was on main for five minutes. | The new step's author, and its litmus test. | The list of refusals, which named fields and instructions. The step has neither, so the list now counts the steps too. |

**Reading and random verdicts are weak checks.** A mutant shows a lost run only if its property fails on that run alone. Forty random runs seldom have one order of five steps.
So `distrust_induction outcomes races` writes variants of three to ten statements, lists every last state with every history of results by the reference checker, and maps a run of each onto the counters.
With the first bug put back, it met that within 750 variants. It takes 0.1 s a variant, and four in five that are translated are listed whole.

It does not test loops. The ranking of cycles got [a trial of its own](induction-at-its-targets.md#the-ranking-of-hangs) later.

| trial | translation | variants | translated | outcome |
|---|---|---|---|---|
| mutants of litmus tests | 3889c301 | 20,000 | 5,289 | 1,346 proved; 3,280 violations rejected, and none proved |
| random statements | 3889c301 | 2,000 | 1,807 | 410 proved; 581 violations rejected, and none proved |
| outcomes of races | bad86bab | 4,000 | 3,567 | none lost |
| outcomes of races | b7e69707 | 6,000 | 5,366 | **two lost** |
| mutants of litmus tests | 49fdb3b6 | 20,000 | 5,355 | 1,361 proved; 3,318 violations rejected, and none proved |
| outcomes of races, by a wider generator | 0160d238 | 24,000 | 20,890 | none lost |
| outcomes of races | 49fdb3b6 | 17,000 | 14,800 | none lost |
| random statements | 49fdb3b6 | 1,200 | 1,094 | 264 proved; 331 violations rejected, and none proved |

The rest of the reading found no wrong proof: the fix for shared pools, the saved invariant, the mapping, the terms and the solver. It led to two precautions. A z3 solver that has given up a query is
built anew, and a running sum's step must not be negative, since the guess chooses it.

It also found a wrong pass. A cover that only the smaller sizes reached counted as reached. Now only runs at the job's own sizes count. If they miss such a cover, and a search is within reach, the job searches.

## One program

| option | against |
|---|---|
| A second program beside `ringcheck`, as before | A lone static file lacks it, and an upgrade of the package takes it from under a running worker. |
| That, and search where it is missing | The method, and at a limit the verdict, would depend on the machine. |
| Build z3 from source, statically | A large third-party build in every clean checkout. Not tried. |
| **Link z3; the static program carries a prover with its libraries and loader** | The static file grows by about 38 MB, to 96. |

LLVM loads z3 anyway. In the static program, the child that is asked for a proof writes those files to memory and becomes the prover, so its memory and time are watched as any child's are. It runs in a root with no library.

For 13 minutes, a prover that lacked memory or crashed gave "no proof", and the search went on (6c9c494f). That let a small worker change a result, so it now fails as other children do. Then a job of the night passed 1.7 GB, with 6,000 control states of 300 KB each, and had to leave its worker. The bytes of hulls are now counted, and end an attempt at 300 MB.
That job gives up after 2 s and 400 MB, for 23 s and 2 GB. `faa-revoke` holds 370 MB in all.

## The budget

An attempt runs on one core while its job waits. The issue allows 5%, which we take as 5% of the search on 32 cores. [A forecast](the-cost-of-an-attempt.md) has since been added to what follows.

| rule | outcome |
|---|---|
| A unit for each 12 estimated states | On an eighth of the night, it proved nothing. Attempts got 0.03 to 0.5% of their searches' processor time: estimates were four or five times low, and the cost of a state was ignored. |
| Four times the estimate, times the survey's work for a state plus 3 µs | The present rule. Below 10⁷ units, or 2 s, there is no attempt. |
| Beyond the job's limit of states, up to five times that limit counts | `stripes-flush` needs 2.7·10⁹ units, and the default limit would buy under 10⁹. **So a job that is out of reach, and that induction cannot prove, can lose 25% on 32 cores** before it ends `incomplete`. |

An attempt beside the search would cost one core in 32 and need no budget. It was not built: which of the two ends first would decide the method, and a regrouping would lose the attempt.

A job of `any` length at real sizes gets 6·10⁷ units whatever its estimate, unless that is under 20,000 states. At first a ring of 128 receives got none, since a lap was only ever an array's length.

What the night's largest jobs give, with 4·10⁸ units and before the changes below:

| job | states | outcome |
|---|---|---|
| `standby-replay` | 1.0·10⁹ | proved, 11 s |
| `fetch-add-tail`, `rendezvous`, with three faults | 7·10⁷ | proved in 14 and 8 s, which is more than their budgets |
| `rsocket-credits`, `srd-reorder`, `failback-arm`, `faa-revoke` with two faults | | refused within 1.1 s |
| `mpsc-tickets` | 4.2·10⁹ | too many control states, 16 s |
| `shared-inbox` | 2.6·10⁹ | a false alarm, 76 s |
| `stripes-flush`, 12 slots and 36 messages | 3.4·10⁹ | a false alarm, 115 s |
| `duplex-credits` | 5.5·10⁹ | out of effort, 130 s |

The night's protocols are small and coupled, which is where a search is at its best and the guess at its worst. In one run of its eighth on 128 workers, with the present rule, nine of 38 jobs made an attempt.
Two were proved: `fetch-add-tail` in 13 s, and the held-out `replica-chain` in 46 s, whose search had never ended. **So the eighth ended, in 177 s.** The others lost this much:

| job | attempt, s | of its workers' time | of that time over 32 |
|---|---|---|---|
| `gpu-inbox`, `srd-reorder` | 0.1 | 0.02% or less | 0.5% or less |
| `faa-revoke`, two faults | 3.6 | 0.08% | 2.5% |
| `duplex-credits` | 2.2 | 0.13% | 4% |
| `stripes-flush` | 19.9 | 0.3% | **9%** |
| `shared-inbox` | 2.4 | 0.6% | **19%** |
| `rendezvous`, of only 381,202 states | 2.6 | **43%** | It ran on one worker. |

**So the 5% holds of processor time for six of seven, and of time on 32 cores for four.** The budget can be no better than the estimate. A short proof before the attempt would spare the last of these, but a proof cannot yet be resumed after another step.

In one run of the whole night, 68 jobs made an attempt and seven were proved. Attempts were 0.1% of its time. Of the 61 that a search then decided, the median lost 0.2% of its processor time, three lost more than 5%, and 33 would have on 32 cores.
The worst was `rendezvous` of a million states, at 120%. The held-out chain was proved at 26 and 34 slots with deep queues, but not at 28 with the default depth, where its search did not end.

## Rings by someone who had not seen the prover

`bench/outsider` has 20, at 128 slots and queues of 256. Another model wrote them from the manual. **Nine were proved before any was read**: 01, 03, 08, 09, 11, 14, 15, 16 and 17.

Then only the odd ones were read. 05 has a phase bit behind each entry. It needed `placement = word` to keep its order, and the parity of a cursor's lap as a feature. That makes ten. Of the even ones, three of ten were proved before and after.
The other odd ones need `ownership` with writes of several slots (07), messages of varying length (13), and a permitted `abort` that a run can put off (19). The last was left out: the argument against hangs schedules the threads itself, and such an `abort` asks about every fair run.

## `stripes-flush` with a fault

At 128 slots and 100,000 messages, with the other sizes at their defaults, it is proved with 235 control states in 406 s, of which the check takes 147. **The guess was tuned on it.** The rows are in the order in which they were made, and were not measured apart.

| change | then |
|---|---|
| none | A false `out of range` after 39 s. In a rare phase, `sent - head` had been 5 in the runs, so when z3 took it further it was dropped as a chance bound. |
| No bound within a lap is dropped. The greatest of several sites' running maxima is a feature. | A false assertion after 164 s. |
| A quotient that a guard compares with a variable is a feature, as `bell / 4` is. A ring's facts do not repeat the state's equations, which had been a fifth of the counterexamples. | A false deadlock after 178 s, or 467 s with facts of entries for each control state. |
| A site that begins late keeps its first operand, and a running maximum is of its operand's family. | Proved. |

Through `check` on one shared core, with all its checks, it took 8.6 minutes of processor time. None of these changes lost a proof of `bench/induction`. But `faa-revoke` with a fault now takes 1.17·10⁹ units and 183 s, for 9.6·10⁸.

**A walk to neighbouring counterexamples did not pay** (54eff29f, reverted). z3 takes 5 to 10 ms to break one fact by 1. From its case, a step moved one symbol and dragged along what the assumptions tied to it, so one query gave up to a thousand points.
We expected a fourth as many counterexamples. There were 13,050 for 16,700, though after less sampling, with 7% less effort, and under 10% less on the simpler rings. Most weakenings probably come in waves, as a loss in one control state reaches each of the others. Ten times the patience in sampling saved little either.

## What stands in the way

- `duplex-credits` runs out of 2·10⁸ units even without a fault. It was not worked on.
- A short fixed length guesses badly, and `stripes-flush` cannot be `any`. Guessing at a long length and rewriting the saved invariant's constants would need no trust. It would not fit a night's budget.
- `faa-revoke` at the night's sizes has 700 to 1,000 control states, and spends 20 s sampling for each template.
- A tail that is sent with `write_from` while it grows is still an alarm.
- Visits are not dealt out to workers.
