# What the fixes of 0.5.0 cost

**Question.** Most of the fixes add behaviours to the fabric, or raise default bounds sooner. Each was measured by itself, on small sizes. Do they slow a whole night?

**Answer.** Not the coupled night: it takes 94 s, and took 148 s on 0.4.0. But six of its 24 jobs take 1.4 to 2.6 times as long, and it is still far from [the 20 s of 0.3.0](figures-of-0.4.0.md#nights).
The wide night, which was the slower one on 0.4.0, was not run.

## Method

The commits are 1a7056a0, which is 0.4.0, and d25e9178. Later commits of 0.5.0, some of which change how bounds are raised, were not measured. Both were built with `scripts/build`.
They ran alternately, with no warm-up, on a virtual machine with 32 AMD EPYC cores, 128 GiB and no other work. Each run had a fresh cluster:

```sh
ringcheck up --workers 28 --worker-memory 3G --dir cluster
export RINGCHECK_CLUSTER=cluster/cluster.json
ringcheck nightly examples/night.json --wait
bench/night coupled --out night.json
ringcheck down --dir cluster
```

`bench/` and `examples/` are the same in both commits.

## Every run

In the order in which they ran. Times are in seconds. Processor time is that of the whole run, and the wait is how long the machine's cores waited for its host's.

| commit | examples | coupled | small jobs: median, 95%, slowest | recoveries | processor time | wait |
|---|---|---|---|---|---|---|
| 1a7056a0 | 3.9 | 158.3 | 0.78, 1.46, 2.07 | 0 | 3,923 | 193 |
| d25e9178 | 3.4 | 109.0 | 0.75, 1.43, 1.68 | 1 | 2,444 | 57 |
| 1a7056a0 | 3.6 | 147.7 | 0.73, 1.52, 1.86 | 0 | 3,727 | 45 |
| d25e9178 | 2.9 | 94.4 | 0.76, 1.30, 1.46 | 1 | 2,190 | 2 |
| 1a7056a0 | 3.4 | 126.3 | 0.61, 1.15, 1.62 | 0 | 3,129 | 1 |
| d25e9178 | 2.7 | 74.6 | 0.59, 1.12, 1.14 | 1 | 1,673 | 0 |

`nightly` exited with 0 each time. In the coupled night every job was answered, every verdict was right and every trace replayed.

The host grew quieter as the runs went on, so both commits got faster, and the order favours the later one. Still, its slowest run beats the fastest of 0.4.0, which came after it.
The last run of 0.4.0 matches [the 126 s measured at its release](figures-of-0.4.0.md#nights).

No fault was injected, yet each run of d25e9178 counted one recovery. A shortage of memory counts as one too. The runs' logs were not kept, so the job and the cause are unknown.

## The jobs

The values follow the order of `bench/night coupled --plan`, and the last is `BUG`. States are those of the result, so they leave out a job's earlier searches. They were the same in each run, and
sum to 168,247,943 before and 174,187,910 after. Seconds are medians of three. The jobs share the workers, so a job's time also depends on the others.

| job | states before | after | seconds before | after |
|---|---|---|---|---|
| `faa-revoke` 12, 1, 24, 1, 3 | 17,900,041 | 14,992,530 | 50.1 | 93.9 |
| `srd-reorder` 3, 2, 2, 16, 1, 0 | 8,170,508 | 18,016,769 | 56.6 | 78.9 |
| `srd-reorder` 4, 2, 2, 8, 1, 2 | 19,594,513 | 24,400,707 | 52.7 | 76.5 |
| `failback-arm` 36, 2, 72, 1, 0 | 17,447,528 | 18,053,118 | 147.2 | 73.9 |
| `srd-reorder` 2, 2, 1, 48, 1, 0 | 4,780,529 | 8,358,115 | 39.7 | 62.2 |
| `mpsc-tickets` 2, 2, 6, 1, 0 | 19,610,510 | 16,068,277 | 85.4 | 53.0 |
| `mpsc-tickets` 2, 2, 2, 2, 0 | 6,842,091 | 5,508,427 | 118.6 | 51.9 |
| `srd-reorder` 2, 2, 1, 10, 2, 0 | 2,948,718 | 5,225,160 | 32.1 | 48.9 |
| `duplex-credits` 2, 2, 32, 1, 0 | 9,881,905 | 9,881,905 | 43.6 | 46.6 |
| `duplex-credits` 2, 2, 12, 2, 0 | 4,936,086 | 4,936,086 | 46.6 | 45.0 |
| `failback-arm` 12, 4, 24, 2, 0 | 1,730,277 | 2,018,171 | 60.8 | 43.5 |
| `mpsc-tickets` 7, 2, 7, 1, 2 | 27,095,414 | 19,200,167 | 70.7 | 37.5 |
| `stripes-flush` 6, 1, 2, 12, 1, 0 | 5,301,923 | 5,301,923 | 51.0 | 33.0 |
| `failback-arm` 6, 4, 128, 2, 0 | 2,236,534 | 2,466,132 | 51.2 | 28.2 |
| `stripes-flush` 7, 1, 2, 14, 1, 2 | 5,472,364 | 5,472,364 | 27.7 | 26.8 |
| `failback-arm` 20, 4, 40, 2, 3 | 318,132 | 414,239 | 9.8 | 25.9 |
| `duplex-credits` 3, 2, 8, 1, 0 | 3,352,844 | 3,352,844 | 29.8 | 22.9 |
| `faa-revoke` 10, 1, 20, 1, 0 | 5,226,851 | 5,226,851 | 57.2 | 22.8 |
| `duplex-credits` 5, 2, 10, 1, 2 | 1,564,280 | 1,564,360 | 20.0 | 16.8 |
| `mpsc-tickets` 2, 3, 1, 1, 0 | 1,326,732 | 1,204,916 | 21.9 | 9.1 |
| `faa-revoke` 3, 2, 48, 1, 0 | 1,225,042 | 1,225,042 | 13.8 | 7.6 |
| `faa-revoke` 2, 1, 40, 2, 0 | 833,763 | 848,449 | 6.0 | 6.0 |
| `stripes-flush` 2, 1, 3, 3, 2, 0 | 326,122 | 326,122 | 5.6 | 5.2 |
| `stripes-flush` 2, 2, 2, 20, 1, 0 | 125,236 | 125,236 | 1.8 | 2.1 |

The night's last job is now the `faa-revoke` with a bug, at 108.6, 93.9 and 74.3 s. Before, it was the largest `failback-arm`, at 157.8, 147.2 and 125.8 s.

## Which fix

No fix was switched off to test these. They are what each fix's own entry predicts.

| what changed | likely cause |
|---|---|
| All four `srd-reorder` jobs have 1.2 to 2.2 times the states, and take about 1.5 times as long. | [A credit can outrun EFA's doorbell](bugs/verdicts-new-credit-outruns-efas-doorbell.md), which cost 1.7 times the states on a small size with one receive. |
| `faa-revoke` with a bug takes 1.9 times as long, with fewer states. `failback-arm` with a bug takes 2.6 times as long. | [A default bound is raised at its first wait](default-bounds.md#cost), so a violation pays for its earlier searches, and is sought with more room. |
| The safe `failback-arm` jobs have 1.03 to 1.17 times the states. | [Failed requests still read their sources](failed-requests.md#what-it-costs). |
| `mpsc-tickets` has 0.7 to 0.9 times the states. | [`close` waits for earlier stores](bugs/verdicts-close-passes-earlier-store.md). |
| Safe jobs of `failback-arm`, `mpsc-tickets` and `faa-revoke` take as little as 0.4 times as long, some with the same states. | Not established. A bound is no longer raised only after a whole search, but [on middling sizes of this night](default-bounds.md#cost) that gained nothing. |

## Two scripts that upgrade from 0.3.0

`fixed/store/13-rolling-upgrade-fails-valid-job` and `move-during-upgrade` replace coordinators of 0.3.0 one at a time, which 0.5.0 no longer supports. Both are moved to 0.4.0, by naming that release as the old one,
and then say "gone". The first one's trigger, a variant that only the newer release accepts, is not certain to be met there.

## The second round of fixes

`bench/cpu --seconds 90 --memory 3G` took the 42 jobs of the three `middling.json` files, the held-out ones among them, on 32 idle cores. The commits alternated, three runs each.
58506928 has the order of errors, aborts with goals, shortest hangs, late `OK`s, buffered calls, doorbell counts and visible sizes. It lacks the testers' fixes, the strays and the larger limits.

| commit | processor seconds | wrong | stopped at 90 s |
|---|---|---|---|
| b8d78e18 | 506, 544, 600 | 0 | 2 |
| 58506928 | 571, 579, 573 | 0 | 2 |

The sum is 5% higher, which is inside the first commit's range. These jobs were slower in every run:

| job | before, s | after, s | states |
|---|---|---|---|
| `mpsc-tickets`, the smaller safe one | 2.5 to 3.0 | 4.5 | the same |
| `mpsc-tickets`, the larger | 6.4 to 8.3 | 9.7 to 10.3 | the same |
| `srd-reorder`, one fault | 8.7 to 11.1 | 11.3 to 11.8 | the same |
| `rsocket-credits` | 4.2 to 5.0 | 5.6 to 6.0 | the same |

The walk that [shortest hangs](bugs/verdicts-29-hang-trace-not-minimal.md) need is the likely cause where the states are the same. A search that can only prove `safe` would not need it.

`cursor-rewind` with a death and `nccl-port-failover` were stopped on both commits, so their verdicts were not checked. The first had 22,000 to 27,000 states in its current search, against 181,000 to 332,000 before.
It now starts again for late receives, but whether that explains it is not known.
