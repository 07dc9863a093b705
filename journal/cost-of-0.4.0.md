# What the fixes of 0.4.0 cost

The wide night, which takes 52 s on 0.3.0, does not end within 860 s on 3abb462: over 16 times as long. Of its 18 jobs, 17 end with the right verdict.
**The verdict of `fetch-add-tail` has not been seen on a cluster.** The coupled night took 6.0 times as long as on 0.3.0 on the earlier 506e87d, and was not run again.

## The wide night on 3abb462

### Method

0.3.0 (af48316) and 3abb462 ran alternately, three times each with no warm-up, on one virtual machine with 32 AMD EPYC cores, 125 GiB and no other work.
The build and the cluster were [as on 506e87d](#earlier-both-nights-on-506e87d). Each commit ran its own `bench/night wide`, whose variants are the same in both.
A wrapper read each job's figures every 60 s, stopped the night at a limit, and gave the finished jobs to the same judge, which also replays each trace.
The limit was 860 s. For lack of time, it was 323 and 260 s in the last pair. Changes after 3abb462 were not measured.

### Every run, in order

| commit | night | right; wrong; missing | last verdict | whole run: wall; processor |
|---|---|---|---|---|
| af48316 | 69.8 s | 18; 0; 0 | 69.8 s | 82 s; 1,228 s |
| 3abb462 | stopped at 860 s | 17; 0; 1 | 628.2 s | 869 s; 20,916 s |
| af48316 | 50.3 s | 18; 0; 0 | 50.3 s | 62 s; 1,023 s |
| 3abb462 | stopped at 860 s | 17; 0; 1 | 512.9 s | 868 s; 21,213 s |
| af48316 | 51.5 s | 18; 0; 0 | 51.5 s | 63 s; 1,020 s |
| 3abb462 | stopped at 260 s | 13; 0; 5 | 247.0 s | 267 s; 7,026 s |

No finished job had a recovery. The first pair's cores waited 13 and 25 s in all for their host, and the others' under 2 s.
On 3abb462 the small jobs beside the night were neither timed nor checked.

### The slowest jobs

These are the times of the verdicts in the two long runs, from the night's start. The states are those that the result counts, which need not be all that the job searched.

| job | 3abb462 | states | states on 0.3.0 |
|---|---|---|---|
| `fetch-add-tail`, 32 slots, three faults | not ended | | 2,469,547 |
| `cursor-rewind`, 8 slots, an adapter failure | 628; 513 s | 18,633,229 | 14,733,215 |
| `standby-replay`, two faults | 397; 319 s | 14,564,741 | not recorded |
| `nccl-port-failover` | 370; 278 s | 115,293,498 | 115,293,498 |
| `pull-credits` | 298; 243 s | 4,602,033 | 9,799,059 |
| `standby-replay`, `NO_CLOSE` | 286; 238 s | 466,201,084 | 40,394,882 |

The first five were the ones left in the third run, and each had made headway between 120 and 260 s.

`fetch-add-tail` made headway in both long runs. It had its verdict within 30 s on 0.3.0. Which of its rounds these searches are was not recorded.

| time | first run: states, depth, workers | second run |
|---|---|---|
| 360 s | 4.4e6, 67, 6 | 9.0e6, 89, 8 |
| 540 s | 1.9e7, 134, 21 | 2.4e7, 156, 28 |
| 720 s | 4.3e7, 252, 28 | 5.4e7, 313, 28 |
| 860 s, in a further search | 5.5e6, 65, 28 | 1.7e7, 95, 28 |

## Earlier: both nights on 506e87d

### Method

0.3.0 (af48316) and 506e87d ran alternately, three times each with no warm-up, on one virtual machine with 32 AMD EPYC cores, 125 GiB and no other work.
Each was built with `scripts/build`, and each run had a new cluster in a new folder on disk:

```sh
build/ringcheck up --dir DIR --workers 28 --worker-memory 3G
export RINGCHECK_CLUSTER=DIR/cluster.json
timeout 270 bench/night coupled --out coupled.json
timeout 270 bench/night wide --out wide.json
build/ringcheck down --dir DIR
```

Each commit ran its own `bench/`. They differ in one line: `srd-reorder.ring` now states `unplaced = 5`.

### Every run, in order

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
