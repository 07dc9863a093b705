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
