# The real night

## Why the old night went

The full night was nine tenths long, narrow jobs on three protocols that the search had been tuned on, and took 3.8 µs of a worker for each state. Users' jobs are wide.
A night of 300 wide jobs on ten unseen protocols was run once with 0.6.0, on 1,000 workers: 125 virtual machines of 8 cores, with 3,400 MiB and 3 GiB of disk for a worker, and no fault.

| | |
|---|---|
| Time | Stopped at 782 s, with 26 jobs left and 5.19e10 states: 15.1 µs each |
| The limit | 10 s. A state with three successors needs about 0.19 µs to make, hash and store them, by a count of cycles that is partly an estimate. The expander alone would have needed about 160 s. |
| Jobs ended | half at 29 s, and 90% at 653 s |
| Workers finished | None, so the tail was not reached. |
| Small jobs | typically 1.65 s, and the slowest 1% 3.4 s |
| By activity | searching 48%, waiting 23%, moving 16%, host 4%, saving 3%, forming 2.5%, blocked 2%, tracing 0.4% |
| The kernel | user 48%, idle 27%, system 14%, taken by the host 10%, waiting for the disk 0.4% |
| Bytes for a state | 182 sent, 123 written |
| Why the last were last | Nine never had over 4 workers, while smaller jobs had 255. Their states cost 24 to 254 µs. Three had a trace and sought a shorter one. Four were larger than planned. Groups changed 500 times, and nine healthy workers were taken for lost. |

`bench/night real` has that night's mix, on the project's own frozen protocols.

## How its jobs were sized

Each protocol has one size, mostly its slots, to which its window and its two or three laps are tied. I ran 0.6.0 at growing sizes for up to two minutes of one core, which reached about 1e7 states, and fitted a shifted power through the last three counts.
Past the sizes that were run I multiplied by 1.2 to 3, because the analysis of dead values passes its budget there, and without it three protocols had 2.4 to 6 times the states.
Each class's sizes are spread evenly on a log scale. Large jobs went to the protocol with the least work so far, so that by these estimates none has over 12% of the time.

Every job under 1e6 states was run, and gave its expected verdict. So did a small twin of each larger one, with the same bug, faults, laps and parity, but for the four long jobs and two of `mpsc-tickets`.
The eighth has every eighth job by size, and seven large ones that I picked to have an eighth of the estimated work.

**The estimates were poor in both directions.** Of the eighth's 14 larger jobs that ended, ten were within two times. `srd-reorder` with 10 slots had an eighth of its plan, and `shared-inbox` three times its own.
`fetch-add-tail` falls off a cliff that its small sizes do not show: with 52 slots and deep queues it passed 1.2e8 states, against 4.8e6. I had guessed 3 to 35 µs for a state, and four jobs took 150 to 1,100.
So **on 0.6.0 the eighth misses the aim that no protocol has over 15% of the time**: `fetch-add-tail` had 47% and `gpu-inbox` 25%, most of it lost work. I left the night as it was frozen, since users meet those cliffs too. The whole night has not run.

## The eighth on 0.6.0

The question for 128 machines: is the eighth as hard as that night, which is to say over 10 µs a state, and where does its time go? One machine cannot tell, since the losses are in groups of dozens, and the eighth is days of one core.

This is one run, on 16 virtual machines of 8 AMD EPYC cores, with workers as above and the coordinators on a seventeenth. Traffic goes through tunnels on the same cores.
0.6.0 keeps no account in its results, so the activities are from the workers' logs.

| | |
|---|---|
| Time | **Stopped at 1,682 s**, with 5 of 38 jobs left and 4.26e9 states: **50.6 µs** each |
| The limit | 6.3 s |
| Jobs ended | half at 10 s. 87% had by 1,534 s. |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 1,679: half within 1.20 s, and 99% within 7.7 s |
| By activity | searching 86%, waiting 4.3%, forming 2.9%, moving 2.1%, host 1.4%, idle 1.1%, saving 1.0%, small jobs 0.8%, blocked 0.2% |
| The kernel | user 84%, system 6.6%, idle 6.3%, taken by the host 3.2%, waiting for the disk under 0.1% |
| Bytes for a state | 210 sent, 162 written |
| Answers | None of 1,717 was wrong, and all 765 traces replayed. 19 counts, of the large and the stopped jobs, were held against nothing. |

The machines were busy, and **over half of their work was thrown away**: the scheduler [ended a healthy group](sharing-a-night-of-wide-jobs.md) 18 times. Without that loss a state would still have taken about 23 µs.

| the last jobs | workers at most | µs a state | why |
|---|---|---|---|
| `fetch-add-tail`, 92 slots | 70 | 150 | It began again five times. |
| `gpu-inbox`, depth 256 | 51 | 500 | It began again seven times. |
| `fetch-add-tail`, depth 256 | 14 | 90 | It has over 25 times its planned states. |
| `replica-chain`, depth 256 | 4 | 355 | It showed no size, and so got no workers. |
| `duplex-credits` with a bug, depth 256 | 20 | 1,100 | It had its trace within seconds, and sought a shorter one. |

The large jobs that ended took 5 to 35 µs a state. So this night differs from the first: dear states and lost work lead, and waiting is small, since a dear state hides a level's barrier.

## The eighth at the first landing

The question for the same 128 machines: with cheaper states, sized bounds, a limit on the search for a shorter trace, and a scheduler that keeps its groups, does the eighth end, with the baseline's answers, and what is then its largest part?

This is one run of bf8c6371, with default options and so without cells or induction, on other machines of the same kind. The activities are the results' own.

| | |
|---|---|
| Time | **Stopped at 912 s**, with 2 of 38 jobs left and 4.19e9 states: **27.9 µs** each. I stopped it before its limit of 1,680 s, since neither job would have ended by then. |
| The limit | 6.2 s |
| Jobs ended | half at 8 s, and 90% at 585 s. The 33 that 0.6.0 ended took 585 s in place of 1,534. |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 910: half within 0.89 s, and 99% within 4.5 s |
| By activity | searching 41%, **moving 29%, forming 12%**, idle 7.6%, waiting 6.1%, host 1.9%, saving 1.3%, compiling 0.4%, concluding 0.4% |
| By search | proofs 88.5%, shorter traces 10.5%, openings 0.8%, smaller sizes and random runs 0.2% |
| The kernel | idle 45%, user 42%, system 7.4%, taken by the host 5.7%, waiting for the disk 0.3% |
| Answers | None of 948 was wrong, and all 418 traces replayed. Every verdict that both runs gave is the same, as are the kind and depth of each shortest trace. |

Of the 33 jobs that both runs ended, 19 have the same count and digest. Eight more have the same count and another digest, which I put down to the new layout of queues. Four have fewer states, and two small ones have up to a tenth more.
Three of the five that 0.6.0 left now end: the two of `fetch-add-tail`, with 3.7e7 and 2.3e6 states, and `gpu-inbox`.

| the last jobs | share of the night | µs a state, and of that searching | why |
|---|---|---|---|
| `replica-chain`, depth 256 | 52% | 2,000 and 510 | Its states are dear, its levels took minutes, and its group changed all the time. It had a tenth of its estimated states. |
| `duplex-credits` with a bug, depth 256 | 9% | 430 and 120 | Its depth is its window. A limit of 1e8 states on the search for a shorter trace is hours at that cost. |

The other 36 jobs took 9.9 µs a state. The changes of group were [my own new bug](sharing-a-night-of-wide-jobs.md#a-fix-that-made-it-worse).

## The same, with the scheduler mended

The same machines then ran bf8c6371 with the two fixes to the scheduler, once. It asks whether they end the moving.

| | |
|---|---|
| Time | **Stopped at 800 s**, with the same 2 jobs left and 4.23e9 states: **24.2 µs** each |
| The limit | 6.3 s |
| Jobs ended | half at 8 s, 90% at 567 s, and all but those two at 759 s |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 799: half within 0.93 s, and 99% within 5.1 s |
| By activity | searching 64%, moving 10%, waiting 9.6%, forming 6.1%, idle 4.0%, host 3.0%, saving 1.7%, compiling 0.5%, concluding 0.5% |
| The kernel | user 64%, idle 21%, system 9.1%, taken by the host 5.7%, waiting for the disk 0.2% |
| Answers | None of 837 was wrong. No group was thrown away, and no worker was lost. |

The two last jobs got about twice as far in less time. `stripes-flush` paid for that: its estimate was a quarter of its size, and it ended at 759 s in place of 552.

## The eighth by cells

The question for 128 machines: with proofs by cells, does the eighth end within 480 s, with the earlier answers? Which jobs still go by levels, and why? What do cells lose when the scheduler moves workers between a dozen of them? One machine cannot hold the jobs.

This is one run of 4fff9e74 with cells switched on, on machines as before.

| | |
|---|---|
| Time | **Stopped at 482 s**, with 4 of 38 jobs left and 2.71e9 states: **22.8 µs** each |
| The limit | 4.0 s |
| Jobs ended | half at 12 s, and 89% at 449 s |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 480: half within 1.02 s, and 99% within 5.8 s. They waited 0.2 s on average; the rest is their own compiles and searches. |
| By activity | searching 80%, moving 5.4%, waiting 4.1%, forming 3.8%, idle 2.3%, host 2.2%, exchanging 0.8%, compiling 0.8%, concluding 0.6% |
| By search | proofs 87%, shorter traces 11%, openings 1.1%, smaller sizes and random runs 0.3% |
| The kernel | user 80%, idle 10%, system 6.2%, taken by the host 3.5% |
| Answers | None of 518 was wrong, and all 226 traces replayed. Each large count and digest is that of the run before, by levels and stretches. |

| job | share of the night | µs a state, before and now | why |
|---|---|---|---|
| `replica-chain`, depth 256 | 43% | 870, 330 | One proof, no alarm, and 97% of it searching. Its first 1e7 states took 10 to 27 µs. It was at about message 12 of 52. |
| `gpu-inbox`, depth 256 | 20% | 62, 117 | A store waited after 170,000 states. Levels then took 10,900 worker-seconds to say so, and the proof itself 900. |
| `duplex-credits` with a bug, depth 256 | 10% | 240, 250 | The search for a shorter trace was at a quarter of its limit. |
| `faa-revoke`, 28 slots | 8% | 27, 18 | Dear states. |
| `stripes-flush`, 12 slots | 7% | 5.9, 2.6 | It had 13 workers, since the three above seemed larger. |
| `srd-reorder`, 10 slots | 3% | 25, 11 | Dear states. |

So cells halve each ordinary proof, and coordination is no longer the largest part. I had expected an alarm in `replica-chain`, as at another size, and there was none.
Leavers lost about 2% of the night, most of it in the first 40 s, when shares swung with each new estimate. Once a small job took one of a group's three members, and with it a third of 460 s of its work.

## With waits answered by cells, and cheaper rests

The question for 128 machines: does the eighth end within 600 s, now that a wait costs no levels, the shorter trace has a priced limit, and rests after time-outs are cheaper? That last cause was found on another protocol, and only this run can tell whether it is that of the held-out job.

This is one run of e51a0987. A bug of that hour in the quick compiler failed two jobs and some small ones on every worker, so it says nothing of the shorter trace.

| | |
|---|---|
| Time | **Stopped at 602 s**, with `replica-chain` and those two left, and 4.22e9 states: **18.3 µs** each |
| The limit | 6.3 s |
| Jobs ended | half at 6 s, and 90% at 553 s |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 583: half within 0.75 s, and 99% within 3.6 s, without those that failed |
| By activity | searching 71%, waiting 17%, forming 2.7%, idle 2.1%, moving 2.0%, host 1.9%, exchanging 1.6%, saving 1.2% |
| The kernel | user 73%, idle 17%, system 6.3%, taken by the host 3.6% |

| job | worker-seconds, before and now | why |
|---|---|---|
| `replica-chain`, depth 256 | 26,000 for 7.8e7 states; 41,000 for 1.6e8 | Its first 6e7 states now took 35 µs, and those past 1e8 again 500 to 700. So one cause is mended, and another is not. |
| `stripes-flush`, 12 slots | 2.6 µs a state; 6.7 | On 49 workers it outgrew their memory, and its last 9% took as long as the rest. |
| `gpu-inbox`, depth 256 | 12,200; **1,400** | Its wait cost 135. That is the ladder's gain by itself. |

It also showed two faults of my own.
Doubling gave `stripes-flush` 12 receives where the pilot would have given 18, and the next wait came only after 2e8 states. The pilot now makes that first step. I had first blamed the pilot's small budget, but 16 times its work changed one figure of eight, by one.
And my steeper forecast let a swing take 52 of a group's 60 members, whose hand-over stopped it for 17 s. A grown group now keeps its members for 200 s.

## At the second landing

The questions for 128 machines: without the one job that cannot end, how long does the eighth take, and what is its tail? What do the loss of two machines and of the scheduler add? What does the limit on the shorter trace gain?
The question for 1,000: do cells and the scheduler keep that many workers searching through the whole night, and does a calm night lose a worker? No proof by cells has had more than 128.

The three runs on 128 workers are of ec958a79, on one set of machines, once each. "37 jobs" leaves out `replica-chain` at depth 256, and so is a kinder night than the eighth.
Under faults, two machines of 16 were cut off at 100 s and stayed so, and the scheduler was killed 2 s later.

| | the eighth | 37 jobs | 37 jobs, under faults |
|---|---|---|---|
| Time | **Stopped at 481 s**, with 3 left | **224 s** | **259 s**: 1.16 times |
| States, and µs for each | 3.93e9, **15.7** | 4.11e9, **7.0** | 4.11e9, 8.1 |
| The limit | 5.8 s | 6.1 s | 6.1 s |
| Jobs ended: half, 90% | 8 s, 424 s | 7 s, 195 s | 6 s, 211 s |
| Workers finished | none | all at once: no tail | likewise |
| Small jobs: half, 99% | 0.76 s, 4.8 s | 0.79 s, 3.7 s | 0.68 s, 4.7 s |
| Searching, waiting, forming, moving, idle | 78, 12, 2.2, 1.4, 2.1% | 68, 10, 5.7, 3.6, 3.4% | 64, 14, 3.8, 3.1, 7.3% |
| The kernel: user, system, idle, taken by the host | 78, 5, 12, 5% | 72, 9, 11, 8% | 71, 9, 15, 5%, on seven machines |
| Answers | None of 517 was wrong. | None of 260 was wrong. | None of 295 was. Each count, digest and trace is the calm run's. |

The last job of the 37 was `faa-revoke`, with 125 workers at the end: its forecast had been too low. A sixth of the small jobs took over 2 s.
In the eighth `replica-chain` had 60% of the time, for 1.5e8 states. The other two that were left had three workers each, since it seemed so much larger.

**The limit on the shorter trace, by itself.** `duplex-credits` at depth 256 ends at 7.6e6 states, for 1,350 worker-seconds. It had taken 11,200 for 4.6e7 without ending, so 1e8 would have been about 24,000: nearly the whole of the 37 jobs. With 8 slots it takes 590 in place of 750, and is no longer `minimal`.

**The forecast on the cluster** was within three times of the searching that was left for 2 of 7 large proofs at 2 to 5% of their states, for all 7 at about 12%, and for 6 at half.

**The first 40 s are wasteful.** A proof with under 100 s of searching may be shrunk freely, and hand-overs add nothing to that count. So one job handed over six times in 20 s, and the largest had 1e7 states after 45 s. The count should be of the time that it has held workers, with a least gap between changes. That is not done.

## The whole night on 1,000 workers

This is one run of bb6574e2, on 125 machines of 8 cores, with the coordinators on another.

| | |
|---|---|
| Time | **Stopped at 420 s**, with 28 of 300 jobs left and 2.21e10 states: **19.0 µs** each. The 272 that ended took 8.5, and the largest had 9.3e8 states. |
| The limit | 4.2 s |
| Jobs ended | half at 6 s, and 90% at 385 s |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 419: half within 0.70 s, and 99% within 3.3 s |
| By activity | searching 69%, waiting 16%, forming 6.6%, moving 1.8%, host 1.8%, idle 1.7%, exchanging 1.3%, saving 1.1% |
| By search | proofs 97.5%, shorter traces 2.1%, openings 0.2% |
| The kernel | user 70%, idle 17%, system 7.2%, taken by the host 5.0% |
| Answers | Each job that ended has its expected verdict. All 263 traces replayed, and no count disagreed with another. **101 counts over 1e6 are unconfirmed**, and the judge fails them: no other run has those jobs, and I recounted only up to 1e6. |

| the largest | share | states so far | workers at most | µs a state | searching, waiting, forming |
|---|---|---|---|---|---|
| `replica-chain`, 34 slots, depth 256 | 32% | 3.0e8 | 519 | 435 | 72, 26, 0% |
| `failback-arm`, 54 slots, 162 messages | 28% | 1.7e9 | 294 | 68 | 70, 10, 15% |
| `rsocket-credits`, 66 bytes | 6% | 5.1e9 | 71 | 5 | 61, 22, 0% |
| `gpu-inbox`, 58 slots | 4% | 1.5e8 | 68 | 120 | 90, 6, 2% |
| `replica-chain`, 26 slots, depth 256 | 3% | 6.0e7 | 55 | 222 | 66, 16, 16% |
| `shared-inbox`, 12 slots | 1% | 2.5e8 | 19 | 17 | 31, 51, 5% |

No worker was lost, no proof by cells fell back to levels, and 13 proofs met a wait. A group of 519 kept 72% searching. So cells and the scheduler hold at this size, and **two jobs with dear states took three fifths of the night**. `failback-arm` is not held out, and is the next to profile.
Sharing by the work ahead let those two starve the cheap large jobs, which makes the figure for a stopped night worse, and pushed some past their workers' memory: three times a proof began again for that. There were 362 hand-overs. One search by levels began again for a level that its trace needed.

## What stands in the way

The target is 4 µs a state, and an eighth that ends three times sooner than on 0.6.0. The eighth still does not end. Its other 37 jobs take 224 s, where 0.6.0 had ended 33 after 1,534 s.

- **One job's states are dear.** Past 1e8 states `replica-chain` spends 500 µs of searching on each, in one proof with no alarm. It is held out, so the cause must be found on other protocols. One such cause was, and it made the first 6e7 states ten times cheaper.
- **So are those of `failback-arm`** at 54 slots, with 48 µs of searching each.
- **Ordinary states take 4.8 µs of searching** on these machines, over the 37 jobs: 2.5 for `stripes-flush`, 10 for `srd-reorder`, 15 for `faa-revoke` and 38 for `fetch-add-tail`. So no scheduler can reach 4.
- **A third of the time is not searching.** Early hand-overs are part of that, and so are checkpoints, which hold a group about twice a minute.
- **Small jobs** wait 0.2 s. The rest of their 3.7 s is their own searches and surveys, on a machine whose other cores are busy.
