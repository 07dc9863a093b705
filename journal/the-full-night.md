# The full night

**The questions.** One machine of 32 cores shows that a share of the night gets the right answers. It cannot show what many jobs at once keep of one thread's speed when each worker has a core of its own and a network between them.

1. On 32 and then 128 workers: does a share of the night, at full size, end with the same counts and digests, and where does the time go? What do lost machines cost it on 128?
2. Only if those work, on 1,000: does the whole night end within 10 minutes at 70%, and how long do small jobs wait beside it?

Machines have 8 cores and run 8 workers each, since 125 of them start far sooner than 1,000.

## The night did not end

Each row is one run. Traffic went through tunnels that use the machines' own cores. Coordinators had two cores, and one in the first run.

| program | workers | jobs | states | seconds | small jobs: 50, 95 and 99% |
|---|---|---|---|---|---|
| f0496ee4 | 32 | 29 | 7.0e8 | 112.6 | 1.5, 4.1, 5.4 s |
| see below | 128 | 77 | 8.2e9 | 217.9 | 1.1, 3.5, 4.2 s |
| the same | 128, with faults | 77 | 8.2e9 | 253.6 | 1.4, 4.2, 5.5 s |
| the same | 1,000 | 261 of 300 | 2.47e11, and 3.1e10 in the others | 1,277 | 1.2, 3.3, 4.7 s |

The later program had the sources of 410b362f, with the [pass for aborts](bugs/verdicts-refusal-behind-a-time-out.md) that was then reverted. One job of the night has changed since.

The fleet made 2.6e8 states a second for the first eight minutes, and 4.3e7 at the end. The 39 jobs that were left were all `duplex-credits`, which [gains next to nothing from more workers](bugs/jobs-new-proofs-that-do-not-spread.md).
Their estimates asked for about half an hour more, so I gave 872 workers back, with 10 s of notice, and then cancelled those jobs. One of them had begun again after that loss.
The whole night would have taken about 50 minutes or more, against a target of 10. The scheduler used a quarter of a core, and no job that ended had a recovery.

**What I got wrong.** Neither rehearsal has a long `duplex-credits` job, so both passed. An [earlier run](stretches-on-real-machines.md) had already stopped on that protocol. A rehearsal needs every shape on a group of about 20.

**Efficiency.** `bench/sample-night` ran on 16 of the 125 machines, which were those of the runs on 128. It puts the night at 856,000 s of one thread (738,000 to 1,040,000), so even perfect scaling would take 14 minutes.
That makes 88% on 128 workers, 65% on 1,000 until the stop, and under 30% for a whole night. It times only the first 5 s of a search. By the costs that were planned on another machine, the 88% is 57%.
The first sampler timed a pilot for one shape, and gave 197% on 32 workers.

**Faults.** A machine lost power and its workers' folders at 30, 90, 150 and 210 s, four at once at 60 s, and the scheduler lost power at 120 s. Each came back 15 s later under its old name, which is kinder than a silent loss. That took 1.16 times the calm run.

**Answers.** Every verdict was the expected one. The 484 jobs that ran on both 128 and 1,000 workers had the same counts, digests and traces, as did all 510 with and without faults.
Of the 230 that ran on 32 and 128, all had the same counts, but 7 had other digests. Those were two builds, and for the two that I tried, `check` of each build gives its own run's digest.
The judge held 39 of the night's 261 answers against a local search, and 222 only against their sweep's line. It calls five of those wrong, in two sweeps that [are on no line](planning-the-full-night.md). `check` gives the same counts.
On 1,000 workers, the small jobs that had no twin were checked only for their verdicts.

## The second try

**The questions.** Seeds now reach all of a value of `duplex-credits` on one machine, but 32 busy cores cannot show what a group of 20 or 100 gains.

1. On 128 workers, with a long job of every shape: does each shape spread, and what does one wide, short job keep of a thread's speed?
2. On 128: what do destroyed machines cost, which never come back? The first try only cut their power.
3. Only if every shape spreads, on 1,000: does the whole night end, and when?

**The night ended, in 508 s.** Each row is one run, on fresh machines unless it says otherwise.

| program | workers | jobs | states | seconds | small jobs: 50, 95 and 99% |
|---|---|---|---|---|---|
| ea4da13e | 128 | 94 | 7.27e9 | 212.6 | 1.0, 3.3, 4.2 s |
| ac477af6 | 128 | 94 | the same | 167.3 | 0.8, 2.4, 3.1 s |
| ac477af6 | those 128, with faults | 94 | the same | 196.9 | 0.8, 2.7, 7.2 s |
| a9ab4563 | 1,000 | 300 | 1.33e11 | 507.8 | 1.3, 3.7, 5.0 s |

The second set of machines had newer processors than the first, so those rows show no gain of the program.

Two things shortened the night. `duplex-credits` [now spreads](bugs/jobs-new-proofs-that-do-not-spread.md), and took 40% of the workers' time. And the same jobs have [under half the states](bystanders.md).
The rate is that of the first try's early minutes. 995 workers were busy until the last 25 s, and no job had a recovery.

**It is now smaller than its plan.** The plan asks for 2.6e11 states as searched, ten jobs of 2e9 or more, and half of the time in wide jobs. The largest had 1.8e9, and wide jobs took 23%.
I kept the jobs, but for one sweep, so that the two tries can be compared. A night of 2.6e11 states would take about 16 minutes. The estimates in `night.json` are stale, and so is the total that `bench/sample-night` prints.

**Efficiency** is 87% by samples of 4 s on 16 of the 125 machines, which differed by 1.6 times. By the planning machine's costs it is 53%. The same samples give 116% for the newer 128, so they say nothing of other machines.

**Answers.** The judge found none wrong among the 300 and the 1,011 small jobs, of which 105 had a trace. It held 1,058 against a local search, and 253 against their sweep's line.
All 427 jobs that ran with and without faults had the same counts, digests and traces. Between the runs on 128 and 1,000, [a reduction](gated-commits.md) landed: 319 of 343 common jobs agree, and 24 differ. So no one build has run on both sizes.
The first row's record was too large to fetch, and was never judged.

**Faults.** One machine was destroyed at 20 s, and four at 35 s. Five new ones joined from 87 to 109 s. Another was destroyed at 143 s, and the scheduler lost power at 153 s and stayed away. That took 1.18 times the calm run, with 46 recoveries.
Adding machines held up the plan, so single machines went two minutes apart, and not one.

**Wide, short jobs** ran alone on the newer 128.

| job | outcome | sum of the machines' speeds in `check` | share |
|---|---|---|---|
| `duplex-credits SLOTS=4 MESSAGES=31` | 6.2e8 states in 40.7 s | 2.7e7, at 5 messages, with the start-up, which flatters the share | 56% |
| `faa-revoke SLOTS=30 FAULTS=3 MESSAGES=60` | stopped at 240 s, with 5.5e8 | 1.3e7, in its first 35 s, when states may be cheaper | 18% |

The second's result gave only the 8,077 states of its first search. An earlier one with 36 slots and two faults was stopped at 100 s.

**What I got wrong.** One start was wasted, since my script made its token before the cluster was founded.
