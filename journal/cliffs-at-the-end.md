# The cliffs: last changes, and where each target stands

This follows [dear states](dear-states.md), [the ordinary state](the-ordinary-state.md) and [what surrounds a search](around-a-search.md). None of its changes needs a new argument of soundness.
Times are processor seconds of `check` on one thread of a busy machine. Unless a figure says otherwise, it is one pair, with old and new at the same time on one core, and I tuned on its protocol.

## The targets

Nothing was tuned on the held-out protocols. But their figures here are **one run** of ed6aee85, on three cores that other work shared, and they vary by a third. They are not the three runs in turn with 0.6.0 that the targets ask for.

| target | measured | |
|---|---|---|
| A depth of 1,024 costs at most 1.3 times one of 16. | Held out: 1.13 for `locked-ring`, 1.24 for `replica-chain` and 1.36 for `gpu-inbox`, which were 1.58, 1.38 and 1.40. Tuned on: 0.82 to 1.19, in twelve jobs. | **Not shown** for `gpu-inbox` |
| A ring three times as wide costs at most twice as much, late in the job. | Held out, by `state_costs`: 1.7 for `replica-chain` from 8 slots, and 3.3 for `gpu-inbox` from 14. No change here bears on it, and three earlier runs gave 1.8 and 2.2. | **Missed** |
| `bench/cliffs` flags no jump. | One run of f0f5abcc, with `--seconds 8`. None in states or time, in 74 sweeps. In the cost of a state 21 sizes, where there were 23, and four gave no sample. | **Missed** |
| `failover-ring` is proved within 30 s up to 512 slots. | In that run, 0.2 to 5.9 s at 13 sizes up to 256. 400 slots took 11 to 13 s. 512 took 16.9 s [earlier](dear-states.md#the-targets), and 27 s under the profiler before these changes. | Met at the sizes tried |
| Middling jobs take half the time, and none is 1.3 times slower. | Held out: 0.79 [before these changes](around-a-search.md#against-060), which gain about 4% on a safe job. The worst job had 1.09. | **Missed**; the second half was met |
| 20,000 random variants agree with literal steps on the last code. | 5,960 were judged when this was written. All agree in their verdicts, but **one differs in its count of states**. See [below](#random-variants). | **Missed** |
| A non-author has read each changed argument. | The stop below is the only one here, and was read. | Met |
| Levels skip rests. | Not built. | **Missed** |

## A stated depth

A depth of 1,024 added 0.2 to 0.7 s to five small jobs, and none of it was in the proof. In a profile of the difference, 1.8 s in all, copies took 0.67 s, the kernel 0.42, and the keys of shapes 0.33.
The pilot and the weighing of marks compiled the stated depth in full. And every such job measured its queues, in a child of its own.

| change | before | after |
|---|---|---|
| The pilot begins with narrow deep queues (5902f49a) | 220 to 480 ms | 90 to 220 |
| The weighing begins with 64 entries (the same) | 275 to 445 ms | 100 to 165 |
| A proof that a survey calls small is not measured (the same) | 110 to 380 ms | none |
| Other proofs are measured for a time that follows their estimate (ea921f37) | whole jobs | 0.95 to 0.99, with the second search's change below |

The first three rows are single runs, taken one after the other. Both preparations begin again with four times the width if a queue outgrows it.

| whole job, depth 1,024 over 16 | before | after the first three rows |
|---|---|---|
| `standby-replay` | 1.58 | 1.16 |
| `mpsc-tickets` | 1.12 | 1.04 |
| `failback-arm` | 1.15 | 1.02 |
| a ring in device memory | 1.34 | 1.19 |
| `faa-revoke` | 1.18 | 1.01 |

Seven jobs of up to 10 s then gave 0.82 to 1.17, with both depths at once on one core.

**Narrow queues for every pilot lost.** A step's counted work falls faster with its width than its time does, so the pilot took more steps, and longer. It then saw more states twice, and took the job for a small one. That cost a second opening, and 1.4 times the time on `failover-ring` and `standby-replay`. So a shallow variant's pilot is as it was.

**Narrower widths under marks were not kept.** A width is twice what the scout saw. Trusting the measuring runs instead makes `standby-replay` at 46 slots 2,960 bytes in place of 3,848, and a quarter cheaper.
But there the scout saw 111 entries where those runs allowed 105, and on the device ring 41 where they allowed 6. A large proof would be repeated late.

## Packed marks lost

2ede5148 gives a mark only the bits that its variant needs, and copies the parent's words where no mark changed. 4d958b65 takes it out.

| job | bytes of a state | packed | time of the whole job | its peak memory |
|---|---|---|---|---|
| `failover-ring`, 400 slots | 8,400 | 5,992 | 1.03, 1.02 | 0.99 |
| the device ring, 48 slots | 856 | 832 | 0.99, 0.99 | 1.00 |
| `failback-arm`, 16 slots | 616 | 432 | 1.00, 1.00 | 0.94 |
| `standby-replay`, 16 slots | | | 1.01 | |
| `faa-revoke`, 10 slots | | | 1.00 | |

**The wrong guess was that half of the bytes are half of the copies.** Copies take 29% of `failover-ring` at 512 slots. But nearly all are made by the generated code, which copies the native state for each small step and never sees a mark. Summing, encoding and decoding whole records take 4%, and packing costs about what it saves there.
`state_costs` does show a gain of a quarter on the first and third rows, by the medians of three runs. It hashes and copies whole records in its own way, so keeping the change would have mended the benchmark and no job. It was not tried on a cluster.

Forbidding `rep movsb` in those copies changed nothing: 12.5 s against 12.4.

## What surrounds a search

| change | measured on | before | after |
|---|---|---|---|
| Prospects of up to 4 MiB are kept, in place of 512 KiB, and reach the children that compile (72e53321) | `stripes-flush`, 9 slots, 162 messages; single runs | six analyses of 1 s before its proof ran | one |
| The weighing hands its prospects back (the same) | each job with marks | 15 to 90 ms | under 10 |
| A shortening is priced first if a survey calls the job large (5902f49a) | a violation of `cursor-rewind` | 5.07 s | 4.28 |
| The second search's runs encode every 16th state to learn its size (61f73de1) | nine jobs of 0.3 to 1 s | | 0.96 |
| `check` stays on one thread while its levels are narrow and quick (fe32e60d) | 667,000 levels of three states, on 3 threads; single runs | 39 s by the clock | 6.0; one thread takes 7.5 |

**Pricing every shortening first lost,** even with a quarter of the work. It saved 1.8 s on one of ten violations, and cost the other nine 0.03 to 0.35 s each. A search that has a depth limit and no opening also needs some limit before its price is known. So `unpriced_states` and its restart stay, for jobs with no survey.

The rule for threads has no test, since it reads the clock. A search that was wide and has become narrow keeps its threads.

## Random variants

The compiler has not changed since 62a3c027. All seeds are new, from 58,700,000 up, in batches of six. Four batches in seven are of `--random`, and the others go round 38 aimed sources. Every eighth batch is a further one, with `--proof`.

| code | against | seeds | judged | disagreed |
|---|---|---|---|---|
| 62a3c027 | literal steps | 6,496 | 5,960 | 1 |
| 62a3c027 | `--proof` | 944 | 942 | 0 |
| f0f5abcc, before the mend below | literal steps | 3,956 | 3,629 | 0 |
| f0f5abcc | `--proof` | 586 | 585 | 0 |

Those that were not judged are too large or undecided, but for 20 that were stopped after 25 s of processor time. The count stands where it does for want of cores: at the lowest priority on a busy machine, the loop judged 60 to 600 a minute.

**The disagreement is open:** `compare_variants 59002272 1`. Native small steps have 1,612 states where the reference has 1,584. Literal, merged, small and pulled steps all say `safe`. 0.6.0 has it too, with 583 against 555.
It needs `cpu = arm`, a `send` on `srd`, an adapter's death and a `has_notice` on that queue pair: without any one of them the counts are equal. They are equal without dead values too, at 2,292.
So the two engines blank differently there. My inference is that native code keeps something that the reference forgets, which would lose no run. The rule was not found, and the bug has no test: it came up after the code had closed.

## A stop that did not replay

A random variant showed a real hang that ended `incomplete`, since its trace did not replay. 0.6.0 was right on it, and no false `safe` could come of it.
Small steps place a word that nobody reads at once. A pull forgets nothing on its way, so it let a dying adapter stop to lose such a word, which small steps cannot spell.
In 62a3c027 the stop counts only what forgetting would leave. A non-author read that, and 470 variants that were aimed at it agree with literal steps.

It came up once in that reader's 2,280 seeds, and never in my first 3,956. So some thousands of variants that agree say little of faults as rare as that.

## Planted bugs whose code had moved

[The last round](checks-of-0.7.0.md) did not name the fifteen that had not run. So I took each whose edit has changed since 0.6.0 or in that round, and left out those that had run. Of these 28, 27 were caught on ed6aee85, by seeds 1 to 895.

**`assume-keeps-pulled-steps` survives** every litmus test. It does act: its witness, `assume-hang-needs-an-early-write`, has 3 states with it in place of 6. But the hang is now found either way.
So it was in 22 variations of that witness, and 95 s each of three aimed sources caught nothing. The rule that it removes only switches pulled steps off, so no answer is wrong. But nothing shows any more that the rule is needed, and `scripts/plant-bugs` fails on it.

## What stands in the way

**Half the time.** These are shares of 21 safe middling jobs of under 5 s, at the start of this work, from one run. Even a proof that took no time would leave 70%.

| part | share | why it stays |
|---|---|---|
| the proof, with the random runs beside it | 30% | Its [profile is flat](the-ordinary-state.md). The runs may take 80 ms and a tenth of its time. |
| openings, which are all of the smaller jobs | 15% | They give the shortest trace of most bugs. |
| the second search, by literal steps | 13% | It guards each `safe` against a bug in a reduction. |
| random runs after an opening | 10% | Putting them off made [jobs with a bug 0.7 s slower](around-a-search.md#what-lost). |
| the pilot, and measuring queues | 9% | Without it, `shared-inbox` loses a proof of 1.3 s. |
| the search with larger stated bounds | 8% | It can find a violation that the bounds hide. |
| weighing marks; the survey; compiling | 4 to 5% each | |

So no part is waste that can simply go. Each buys an answer or a safeguard, at a fixed price of 0.1 to 0.2 s. Longer jobs are their proofs, which gain only by fewer states.

**Width.** Each small step copies the whole native state, and scans go by the width of a queue. A ring three times as wide has a window three times as long too, so a state takes more steps, each of which copies more.
On the device ring, from 14 slots to 42, a state goes from 584 bytes to 1,368 and costs 2.2 to 3.3 times as much. Copies and generated code are then over half of the search. The mend is to take steps in place and undo them, which the tape's forks do not allow.

**Jumps.** Seven of the 21 flagged sizes only cost more than their curve, by 3 to 5 times. Three of those are rings of 256 slots, with states of 9.5 KB. The other fourteen pass a state's budget with full queues, and three of them cost 7 to 24 times their curve too.
Their cause is the [n times m successors of a time-out](dear-states.md#what-is-left). Both designs for it need a new argument.

**Levels that skip rests** (part 4) are not built. [The argument](short-walks.md#levels-that-skip-rests-read-and-not-built) does not cover busy states, and the last level needs a second round in every member, with its own recovery.
It would gain only for jobs with a violation and for openings. Shorter traces were 2.1% of the last whole night that was measured.
