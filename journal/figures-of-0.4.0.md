# The figures of 0.3.0 and 0.4.0

This was `docs/performance.md` at 0.4.0, with each figure's method and target. The manual now holds only the figures of the current release.

The commands are in [bench/](../bench/README.md), and each checks its answers. Every figure is a single run unless it says otherwise.
[Nights](#nights), [Scale](#scale), [Traces](#traces) and [Submissions](#submissions) are of 0.4.0. The others name the release that they measured, and 0.4.0 is slower.

| name | hardware |
|---|---|
| small machines | Virtual machines with one core, 4 GiB of memory and 8 GiB of disk. Their traffic goes through a tunnel that runs on that core. Their processors differ by up to 2 times. |
| large machines | The same kind, with 8 cores and 32 GiB. |
| one machine | A virtual machine with 32 AMD EPYC cores, and other work on it. |

## Nights

These are `bench/night` on `ringcheck up --workers 28 --worker-memory 3G`, on one machine with no other work, from the first submission to the last verdict.
The releases ran alternately, three times each. The table gives medians and ranges, and the [journal](cost-of-0.4.0.md) has every run, the commits and the causes.
Every verdict was right, and every trace replayed. The table's figures of 0.4.0 are from before its last fixes. With most of those, three runs of the wide night were stopped at about 870 s,
with 16 verdicts right and two jobs unanswered: `cursor-rewind` with an adapter failure, and `nccl-port-failover`. The coupled night is no slower on the last code.

| night | 0.4.0 | 0.3.0 |
|---|---|---|
| `coupled` | 126 s (124.7 to 137.1) | 20 s (20.1 to 22.0) |
| `wide` | 617 s (611.2 to 635.7) | 55 s (49.9 to 63.5) |

On this machine 0.4.0 misses both nights' target of 100 s, which is set for small machines. Small jobs that are submitted during either night take 0.6 to 0.7 s
at the median, and 95% end within about 1.1 s.

## Scale

A night of 300 small and middling jobs, 1.9e8 states in all, ran three times on 1,000 worker processes of one machine with 32 cores, at commit 91594da. In each run 30 busy workers were killed.
Every answer equalled that of `check`, and the scheduler never changed. The night took 281 s (248 to 309), which says little of a fleet, since some 38 workers shared each core.
The [journal](cost-of-0.4.0.md#a-night-on-1000-worker-processes) has the method.

0.4.0 has not run on separate machines, and has not run the full night of 300 large jobs. The sections below have earlier releases' runs on up to 996 machines.

## Nights on 0.3.0

These are `bench/night` on small machines, from the first submission to the last verdict, shortest traces included.

| night | machines | 0.3.0 | 0.2.0 | target |
|---|---|---|---|---|
| `coupled` | 24 | 21 s | 1,091 s | 100 s |
| `wide` | 32 | 71 s; 62 s in a second run that lost an idle worker | 2,016 s | 100 s |
| `worst` | 32 | 127 s | | 300 s |

One job sets the wide night's length: the hang of `nccl-port-failover`, at 1.2e8 states. In the worst night, the 263
jobs with two rings end within 10 s, and the 37 inboxes take the rest. The wide and worst nights use the kinder settings of the first fabric,
and the coupled night uses the defaults.

Small jobs that are submitted meanwhile take 0.3 to 0.4 s at the median, and 95% end within 0.9 s. Beside one job of 1e10 states that loses a worker, that is 1.4 s.
A job of 42 s on one core took 43 s on a full cluster.

## Efficiency on 0.3.0

*Efficiency* is the jobs' time on one thread, estimated from samples, over the workers times the night's length. The target is 70%. These are shares of
`bench/night full --exhaustive` on small machines. None of the finished runs had a recovery.

| workers | options | jobs, states | time | efficiency |
|---|---|---|---|---|
| 24 | `--share 0.13 --size 0.03` | 39, 1.9e9 | 204 s | 74% |
| 44 | `--share 0.044`, on an earlier build and plan | 13, 1.1e10 | 1,175 s | 52% |
| 989 | `--size 0.4`, on an earlier build and plan | 243, 8.4e10 planned | stopped at 560 s | |

The full night has not run whole, and its target of 8 minutes on 1,000 machines is missed. On 989, the fleet searched up to 3.5e8 states a second.
Of the jobs, 219 had ended by 497 s, 21 were cancelled for passing a [limit of the dead values](../docs/design/reductions.md#dead-values), and three were still running. Their answers were not checked.

Large groups lose time at each level's barrier. With 4e5 states a level, a member searches at 61% of one thread's speed in a group of 8, and at 35% in a
group of 35. A level of a large group takes 20 ms or more, so a job of 20,000 levels takes minutes on any fleet.

## Faults on 0.3.0

| run, on small machines | figure | target |
|---|---|---|
| the share of the full night on 24, with nine busy loops on one worker's core | 1.13 times as long | 1.2 times |
| the wide night on 31, with a member of its longest job destroyed at 30 s | 75 s, with the same 18 answers | 1.5 times the calm night |
| `bench/night single`, one job of 1e10 states on 30, with a worker destroyed halfway, at 110 s | 364 s, and the exact count at the first try | the first try |

The [fault campaign](../docs/promises.md) ran 130 faults against 1,166 jobs, on six workers of 300 MiB on one machine, and all 36 of its checks held. On five workers
of 256 MiB every answer was exact too, but one job repeated a level with no fault, and one made no headway while its disks kept failing.

| a worker, among other faults | median seconds until its job searches again | until the job has caught up | target |
|---|---|---|---|
| crashes | 1.9 | 2.1 | 5; missed in 13 of 61 cases |
| falls silent | 7.1 | 7.8 | 15; met in all 4 cases, but missed in 4 of 8 at 256 MiB |

## Processor time on 0.3.0

Each job ran on one thread of `check`, as in `bench/cpu`, with 0.3.0 and 0.2.0 on the same small machine. On 41 of the nights' 42 jobs 0.2.0 had not ended after 100 s, and its time is
*projected* from the states that it had searched.

| jobs | seconds in all | times less than 0.2.0: median; in all; least | target: median; in all |
|---|---|---|---|
| the coupled night's 18 safe jobs | 181 | 58; 46; 12 | 30; 10 |
| the wide night's 13 safe jobs | 229 | 25; 37; 11 | 100, missed; 20 |
| the 11 violations of both, to the shortest trace | 497 | 24; 12; 6 | 5 in all |
| held out: `locked-ring`, `replica-chain`, `shared-credits` | 6.6 | 8.1; 9.5; 5.5 | 10 at the median, missed |
| held out: `gpu-inbox`, `claimed-tasks`, `mirrored-log` | 2.4 | 26; 27; 5.9 | 10 at the median |

A [pulled](../docs/design/reductions.md#pulled-steps) state costs 1 to 8 µs, against under 1 µs in 0.2.0, so the gain in time is smaller than the gain in states.
The default should take at most 1.3 times as long as `--exhaustive`, and 0.2 s. Two `standby-replay` jobs took 1.5 times in those runs, and 1.15 times
in three further pairs on one machine.

## Any length on 0.3.0

These are `check -D MESSAGES=any --workers 8 --memory 16GiB` on a large machine. The targets allow 10 minutes on 16 cores, so a search was stopped after at most 20 on these 8.

| variant | largest size proved for every length | states | time | target |
|---|---|---|---|---|
| `failback-arm` | 64 slots, window 4 | 6.7e7 | 58 s | 64 slots |
| `faa-revoke` | 8 slots, window 4 | over 1.6e7 | 220 s | 64 slots, missed |
| `duplex-credits` | 3 slots, window 4 | over 3.3e7 | 32 s | 64 slots, missed |
| `srd-reorder` | 3 slots, window 4 | over 5.0e8 | 385 s | 64 slots, missed |
| `standby-replay`, two faults | 32 slots, window 16 | over 2.6e7 | 50 s | 64 and 32, missed |
| `fetch-add-tail`, two faults | 32 slots, window 16 | 6.5e6 | 336 s | 64 and 32, missed |
| `failover-ring`, on two threads of one machine | 64 slots, depth 32 | 8.8e6 | 102 s | depth 64, missed |

At their default sizes, 13 of the 17 examples and coupled protocols are decided. `shared-inbox`, `mpsc-tickets`, `stripes-flush` and `nccl-port-failover` are refused.

## Traces

With `check --workers 1 --trace-out FILE` on one core of one machine, 10 of the 11 violations of the two nights have a trace within 1.5 s. That of `credit-ring` takes 3.2 s, where 0.3.0 takes 2.3 s.

A walk back to the shortest trace that turns [exact](../docs/design/search.md#traces) costs one more search or over. Otherwise, as measured on 0.3.0, it takes a few percent of the search's time.

## Submissions

`bench/rush` saves 45 submissions a second from 40 users, with no refusal, when the whole cluster and its searches share four cores of a busy machine. One request of 300 jobs is then saved in 0.4 s.

## Last measured on 0.1.0

The fabric, the search and the scheduler have changed since these runs.

| what | command and hardware | figure |
|---|---|---|
| The benchmark ring with SLOTS=8, MESSAGES=22 and DEPTH=8, against SPIN | `bench/spin`, one core, median of 3 | 0.29 s against 232 s |
| The worst night, searched whole | `bench/night worst`, 996 small machines | 1,159 s |
| `status`, `report` and the dashboard with 100,000 stored jobs | `bench/coordinator`, one machine | 0.7 s at most |
| The store's growth, at 300 jobs a night | the same, *projected* | 0.6 GB a year |
