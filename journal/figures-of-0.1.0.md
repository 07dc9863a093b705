# The runs behind the figures of 0.1.0

This was the body of `docs/performance.md` at 0.1.0, with its targets, its failed tries and what each run left unchecked.

Every figure was run unless it says *projected*. The commands are in bench/, and each checks its answers.

| name | hardware |
|---|---|
| one machine | a virtual machine with 32 AMD EPYC cores, otherwise idle unless it says *busy* |
| small machines | virtual machines with one EPYC core, 4 GiB and 8 GiB of disk. Their traffic goes through a tunnel that runs on that core, with a round trip of 2 ms or more. Their processors differ by up to 2 times. |

## Against the targets

| what | target | measured | |
|---|---|---|---|
| states of the benchmark file at 2, 3, 4 | 22,419 | 975 | met |
| one core against SPIN, at 6, 10, 8 and 8, 22, 8 | 12 and 15 times | 222 and 789 times | met |
| a variant under 1e5 states, start to exit | 0.5 s | 0.10 s at most | met |
| 16 threads against one | 12 times | 8.1 times | **missed** |
| 5e9 states on 32 small machines | 2.5M states/s a worker | 1.5M | **missed** |
| memory a state, in that run | 16 bytes | about 3 | met |
| worst night on 1,000 | 10 min | 19 min 19 s | **missed** |
| ordinary night on 1,000 | 3 min | over 5 min (6 *projected*); 7 min 32 s under faults | **missed** |
| small jobs on a full cluster | 95% in 3 s | 95% in 1.4 s | met |
| a night under faults against a calm one | 1.25 times | kills: at most 1.5, 1.25 *projected*; slow workers: not run | not shown |
| one job of 1e10 states on all 1,000 | 2 min | 61 s; another try was cancelled at 131 s | met once in two |
| a coordinator with 1,000 workers | half a core | 0.20, with its etcd | met |
| being ready for faults | 15% | 1% *projected*; at most 18% run | not shown |
| searching again after a crash, and after silence | 5 s, 15 s | 2.0 s, 8.2 s at the median | met for lone faults, but for 1 of 121 |
| `status`, `report` and the dashboard with 100,000 jobs | 1 s | 0.7 s at most | met |

## One machine

`bench/spin`, on one core of an 8-core machine. The two run alternately, and both times include compiling. Nearly all of the gap is
merging, which leaves 100 to 140 times fewer states than the hand-merged Promela.

| SLOTS, MESSAGES, DEPTH | ringcheck: states | seconds | SPIN: states | seconds |
|---|---|---|---|---|
| 6, 10, 8 | 114,030 | 0.09, 0.10, 0.08 | 11,340,796 | 24.95, 19.77, 17.66 |
| 8, 22, 8 | 711,515 | 0.19, 0.35, 0.29 | 101,992,720 | 231.8, 297.9, 211.2 |

`bench/latency`: over 174 runs, the median is 0.06 s and the slowest 0.10 s.

`bench/threads`, on 185,076,000 states:

| threads | seconds | times one thread |
|---|---|---|
| 1 | 36.12, 37.73, 38.90 | 1 |
| 2 | 20.19, 21.83, 21.20 | 1.8 |
| 4 | 11.14, 13.30, 11.96 | 3.2 |
| 8 | 7.37, 7.80, 7.64 | 4.9 |
| 16 | 4.64, 4.45, 5.07 | 8.1 |

Sixteen separate one-thread processes reach 12.2 times on that machine. The rest of the gap is a serial start of 0.4 s, and waiting at
the end of each level.

The same variant takes 13.3, 15.6 and 12.8 s on 4 threads with no logs, and 16.0, 19.3 and 15.3 s on a local cluster of 4 workers.
Over six such pairs the cluster costs 7% to 24% more, with a median of 18%. That includes its sockets, so it only bounds the cost of
being ready for faults. `build/group_bench`, which runs real members over a modelled network, projects that cost alone at 1%.

## 32 small machines

| run | seconds | states/s a worker |
|---|---|---|
| `credit-ring.ring` RINGS=2 SLOTS=3 MESSAGES=68, `--workers 32`: 4,983,846,891 states in 2,032 levels | 99, 103 | 1.57M, 1.52M |
| `bench/night worst --share 0.032`: 10 jobs, 5.0e10 states; counts not checked | 937 | 1.67M |

In the first, a worker's core spends about 40% searching, 25% in the kernel and the tunnel, and 25% waiting for the slowest member of
each level. The workers that were sampled in mid-run had peaked at 350 to 475 MB, since only a window of the states is kept. A variant
that delivers no messages has no such window, and takes about 17 bytes a state.

## 1,000 small machines

One cluster ran all of these: 3 coordinators, 996 workers and a client. Its tunnels were at their limit: about 120 workers
could not reach the scheduler for the first minutes, and a few pairs of workers lost each other for seconds at a time.

**The worst night** (`bench/night worst`, 1.497e12 states) took 1,159 s from the first submission to the last verdict, which is 1.30M
states/s a worker. All 879 answers, small jobs included, matched their exact counts. No fault was injected, yet there were 77
recoveries. The 579 small jobs took 0.59 s at the median, 1.40 s at 95% and 3.18 s at most, trace included.

| family | jobs | last verdict, s | states/s for each member of a job's last group |
|---|---|---|---|
| credit-ring | 37 | 961 | 0.95M |
| cursor-rewind | 38 | 1,157 | 0.28M |
| fetch-add-tail | 37 | 1,101 | 0.67M |
| pull-credits | 38 | 824 | 0.87M |
| standby-replay | 37 | 1,060 | 0.72M |
| striped-flush | 38 | 963 | 0.98M |
| rendezvous (held out of tuning) | 38 | 1,159 | 0.30M |
| shared-inbox (held out of tuning) | 37 | 905 | 1.21M |

Groups grow as the night ends, so the last column is lowest for the families that end last.

**The ordinary night** (`bench/night ordinary`, 9.3e10 states) ran while a worker was killed with its disk every 5 s, for the first 150 s.
All 300 verdicts and all 297 counts that are not cut off by a limit are as planned; its traces were not replayed. There were 34
recoveries.

| jobs finished | 285 | 295 | 299 | 300 |
|---|---|---|---|---|
| seconds | 89 | 177 | 306 | 452 |

The last were two runaways of 1.2e10 states, on 64 workers each, at 0.4M and 0.6M states/s a worker. Their levels are too narrow for more
workers to help. Small jobs took 0.18 s at the median, 1.27 s at 95% and 6.8 s at most, from being saved to their saved result.

A calm run of the same night had 299 verdicts within 219 s. It was stopped at 300 s, with one runaway at 82% of its limit, which projects to
360 s. Its answers were not checked.

**One job on all 996 workers** (`bench/night single --workers 996`) gave exactly 1e10 states in 61 s, with one recovery. Another try lost
members four times to cuts between workers, and was cancelled at 131 s.

During the worst night the scheduling coordinator used 12% of its core and its etcd 8%. The tunnel took most of the rest.

## Recovery

Seconds from a worker's loss until its job is seen to search again, in the fault campaign. They are upper bounds.

| where | loss | cases | median | most | over the target |
|---|---|---|---|---|---|
| one busy machine, one fault at a time | crash | 100 | 2.0 | 5.1 | 1 |
| | silence | 21 | 8.2 | 13.0 | 0 |
| one busy machine, faults overlapping | crash | 530 | 1.9 | 34.4 | 76 |
| | silence | 36 | 8.7 | 18.1 | 3 |
| 36 small machines, timed from the last progress | crash | 11 | 2.6 | 5.0 | 1 |
| | silence | 25 | 12.7 | 20.2 | 7 |
| the same, with power cuts to all nodes | crash | 36 | 3.2 | 6.5 | 9 |

Those jobs had up to 2e8 states. A larger one also loses the work since its last usable checkpoint, which can be all of it: see
Search.

| test | faults | result |
|---|---|---|
| `scripts/campaign run`, on one machine | 1,040, of 47 kinds | 7,295 jobs; every promise held |
| `build/simulate_nights 0 100000` | drawn from each seed | 100,000 nights; no wrong answer |
| 3 coordinators, 32 workers and a client, on small machines | 32 partitions, pauses, power losses and wiped disks; 3 workers and a coordinator destroyed; the power of all workers cut twice, once with the coordinators' | 2,340 jobs; every promise held |

## A year of jobs

`bench/coordinator`, on one busy machine, with 1,000 idle workers and 100,000 stored jobs. Medians of 5.

| what | seconds |
|---|---|
| `status` | 0.10 |
| `report`, of the newest 1,500 jobs of a night | 0.68 |
| the dashboard: the night, the workers, a job | 0.34, 0.39, 0.30 |

A job with its result takes 5.2 KB of the store, when half have traces. That is 0.6 GB a year, *projected*.
