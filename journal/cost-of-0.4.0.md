# What the fixes of 0.4.0 cost

The coupled night takes 6.0 times as long as on 0.3.0. The wide night, which took 55 s, did not end within 270 s in any of three runs.

## Method

0.3.0 (af48316) and 506e87d ran alternately, three times each with no warm-up, on one virtual machine with 32 AMD EPYC cores, 125 GiB and no other work.
Each was built with `scripts/build`, and each run had a new cluster in a new folder on disk:

```sh
build/ringcheck up --dir DIR --workers 28 --worker-memory 3G
export RINGCHECK_CLUSTER=DIR/cluster.json
timeout 270 bench/night coupled --out coupled.json
timeout 270 bench/night wide --out wide.json
build/ringcheck down --dir DIR
```

Each commit ran its own `bench/`. They differ in one line: `srd-reorder.ring` now states `unplaced = 5`. Fixes that came after 506e87d were not measured.

## Every run, in order

| commit | coupled | wide | small jobs beside coupled: median; 95%; slowest | whole run: wall; processor |
|---|---|---|---|---|
| af48316 | 22.1 s | 60.2 s | 0.26; 0.57; 0.57 s | 93 s; 1,754 s |
| 506e87d | 121.3 s | stopped at 270 s; 4 of 18 jobs left at 259 s | 0.66; 1.11; 1.78 s | 395 s; 9,763 s |
| af48316 | 19.2 s | 52.0 s | 0.24; 0.59; 0.59 s | 81 s; 1,466 s |
| 506e87d | 114.9 s | stopped at 270 s; 5 left at 252 s | 0.60; 1.01; 1.71 s | 388 s; 9,812 s |
| af48316 | 17.2 s | 55.4 s | 0.22; 0.49; 0.49 s | 82 s; 1,481 s |
| 506e87d | 111.5 s | stopped at 270 s; 4 left at 248 s | 0.60; 0.96; 1.40 s | 385 s; 9,505 s |

The nine nights that ended had no wrong answer and no recovery. `bench/night` checks answers at the end, so **no answer of the wide night was checked on 506e87d**.
The runs did not record which jobs were left, and do not show whether those end. The number left was still falling, and about 25 cores were busy on average.

The coupled night's results count 100,727,863 states on 0.3.0 and 107,989,896 on 506e87d, in every run. Its last job is now `failback-arm` with 36 slots and 72 messages,
at 18,971,354 states for 13,485,132. Without that job the night had ended by 56 to 63 s.

## Causes

These runs do not divide the time among the causes. The main ones are:

| cause | its own figure |
|---|---|
| [Further searches at raised default bounds](bugs/verdicts-03-known-violation-passes.md) | One more whole search for each round. |
| [Judging every rest](bugs/verdicts-29-hang-trace-not-minimal.md) | Up to 1.8 times the processor time. |
| [The large code model, with checks on ranges](bugs/verdicts-13-proof-crashes-below-a-lower-bound.md) | 17 to 35% more processor time. |
| [The second search](bugs/verdicts-second-search.md) | 0.3 to 0.75 s of one core on the examples, before its random runs were halved. |

The other entries in [bugs/](bugs) have their own costs.

## The nights' answers on `check`

At a152bdf, before the fixes of hangs and of Arm, `check bench/NIGHT-night/night.json --workers 2` gave all 24 and all 18 jobs their expected verdicts, in one run each on a crowded machine.
Of the 31 safe jobs, 21 needed raised bounds. The longest took 421 s: `failback-arm` with 36 slots, which stops waiting at `stores = 64` and `unplaced = 96`.
