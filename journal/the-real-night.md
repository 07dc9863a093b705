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

## What stood in the way then

The target is 4 µs a state, and an eighth that ends three times sooner than on 0.6.0. The eighth still does not end. Its other 37 jobs take 224 s, where 0.6.0 had ended 33 after 1,534 s.

- **One job's states are dear.** Past 1e8 states `replica-chain` spends 500 µs of searching on each, in one proof with no alarm. It is held out, so the cause must be found on other protocols. One such cause was, and it made the first 6e7 states ten times cheaper.
- **So are those of `failback-arm`** at 54 slots, with 48 µs of searching each.
- **Ordinary states take 4.8 µs of searching** on these machines, over the 37 jobs: 2.5 for `stripes-flush`, 10 for `srd-reorder`, 15 for `faa-revoke` and 38 for `fetch-add-tail`. So no scheduler can reach 4.
- **A third of the time is not searching.** Early hand-overs are part of that, and so are checkpoints, which hold a group about twice a minute.
- **Small jobs** wait 0.2 s. The rest of their 3.7 s is their own searches and surveys, on a machine whose other cores are busy.

## With groups that keep their workers

The questions for 128 machines: with [shares by the cost of a state](sharing-a-night-of-wide-jobs.md#the-cheapest-states-first), are the early hand-overs gone, and does `stripes-flush` stay within its memory? Does the eighth end, with induction off and on, and what is then its largest part? The model that chose the policy only guesses at what a hand-over and a full member cost, and one machine cannot hold the jobs.

The first two columns are one run each, in a row on one set of machines, and differ in the scheduler alone: 3889c301 is the old one. The third is 4fd5decf, which also has cheaper states and small jobs.

| | 37 jobs, old scheduler | 37 jobs, new | the eighth, with induction |
|---|---|---|---|
| Time | 175 s | 175 s | **Stopped at 241 s**, with `replica-chain` left. The rest took 190 s. |
| States, and µs for each | 4.11e9, 5.5 | 4.11e9, 5.4 | 4.21e9, 7.3 |
| The limit | 6.1 s | 6.1 s | 6.3 s |
| Jobs ended: half, 90% | 5 s, 154 s | 5 s, 148 s | 5 s, 151 s |
| Workers finished | all at once: no tail | likewise | none |
| Groups that shrank | 72 | 11 | 8 |
| Small jobs: half, 99% | 0.66 s, 3.7 s | 0.60 s, 3.1 s | 0.47 s, 2.5 s |
| Searching, waiting, forming, moving, idle | 69, 8.2, 6.6, 4.9, 3.1% | 72, 9.5, 2.3, 4.0, 3.5% | 75, 12, 1.9, 2.6, 3.3% |
| The kernel: user, system, idle, taken by the host | 74, 9.0, 13, 3.8% | 74, 9.7, 11, 5.4% | 77, 7.0, 14, 2.7% |
| Answers | None of 211 was wrong. | Likewise. | None of 278 was. Each count and digest is the same in all three runs. |

**The hand-overs are gone, and the night is no shorter.** Searching rose by three points, and the same states then took 4% more of it, on machines from which the host took more. These machines are also faster than those that took 224 s.
Dear jobs now end on larger groups, where they wait 13 to 23%. The last job was `faa-revoke` each time, on 63 to 125 workers.
Induction proved nothing: it gave up on seven jobs after 0.1 to 13 s, since its budget follows the estimate of states.

## With cheaper rests, and laps that end on a full disk

The questions for 128 machines: does the eighth end now, with induction off? Does the proof that ran out of room as a lap ended now end, and what do checkpoints that stop nobody gain? No smaller fleet holds those jobs.

These are single runs of 0160d238 with the later fixes to the shares. **The machines were slower**: they lacked AVX-512, and `stripes-flush` took 2.7 µs of searching where it had taken 1.7.

| | the eighth | `shared-inbox`, 12 slots, on workers of 700M | `duplex-credits`, 15 slots |
|---|---|---|---|
| Time | **Stopped at 301 s**, with `replica-chain` left. The rest took 259 s. | **Stopped at 302 s**, with no restart | 85 s |
| States, and µs for each | 4.20e9, 9.2 | 5.21e9, 7.4 | 1.59e9, 6.9 |
| The limit | 6.2 s | 7.7 s | 2.4 s |
| Jobs ended: half, 90% | 7 s, 196 s | | |
| Small jobs: half, 99% | 0.56 s, 3.8 s | | |
| Searching, waiting, forming, moving, saving, idle | 83, 2.7, 1.3, 3.4, 1.5, 3.3% | 52, 18, 0.6, 9.0, 9.1, 2.2% | 68, 3.5, 0.3, 5.4, 2.6, 10% |
| The kernel: user, system, idle, taken by the host | 86, 7.3, 4.4, 2.4% | | |
| Answers | Of 339, the judge fails one: `gpu-inbox` has its old count and a new digest, which no second run confirms. | none | `safe`; only its count of 1.59e9 agrees with an earlier run |

Checkpoints that stop nobody took waiting from 12% to 3%, so most of what I had put down to large groups was theirs. The two searches for a shorter trace had 11 to 13 workers, and kept 75% of them searching in place of 58%.
`replica-chain` had 9.5e7 states after 10,850 worker-seconds. The tight proof has over twice its planned states, and stalls for 10 to 20 s at each lap's end. The lone job left the fleet idle for its first 8 s, in which one worker tried smaller sizes.

## With induction's larger budget

The questions for 128 machines: does the eighth end with induction, now that its budget follows the cost of a state? What do the other 37 jobs take without it, and what do the loss of two machines and of the scheduler add? Those two runs also confirm each other's counts.

These are single runs of 41e1d660, in a row on one set of the faster machines. Under faults, two machines of 16 were cut off at 74 s and stayed so, and the scheduler was killed 3 s later.

| | the eighth, with induction | 37 jobs, without | the same, under faults |
|---|---|---|---|
| Time | **177 s** | 181 s | 193 s: **1.07 times** |
| States, and µs for each | 4.08e9, 5.6 | 4.11e9, 5.6 | 4.11e9, 6.0 |
| The limit | 6.0 s | 6.1 s | 6.1 s |
| Jobs ended: half, 90% | 5 s, 118 s | 4 s, 153 s | 4 s, 161 s |
| Workers finished | all at once: no tail | likewise | likewise |
| Small jobs: half, 99% | 0.43 s, 2.2 s | 0.51 s, 3.6 s | 0.45 s, 2.9 s |
| Searching, forming, waiting, moving, idle | 66, 11, 4.7, 5.8, 4.5% | 73, 5.1, 4.4, 4.0, 4.3% | 69, 7.2, 3.1, 3.5, 9.4% |
| Proofs, shorter traces | 76, 23% | 84, 16% | 82, 18% |
| The kernel: user, system, idle, taken by the host | 70, 9.4, 17, 3.0% | 77, 9.5, 9.9, 3.4% | 71, 8.4, 18, 2.8% |
| Answers | None of 214 was wrong. | None of 217 was. | None of 229 was. Each count, digest and trace is the calm run's. |

**The eighth ends for the first time.** Induction proved `replica-chain` and `fetch-add-tail`, and its attempts took 0.4% of the time. The last job was `faa-revoke` each time, as the dearest large proof.
The forming is my own doing. A search for a shorter trace now stays small until the cheap proofs end. Then 30 to 60 workers joined it in a level of 50 s, its last, and waited. Beside a proof by cells, such a search now grows only by what wastes a fifth of its work so far.

A long proof alone, `faa-revoke` with 20,000 messages, made 3.0e7 states a second by cells. Stretches had made 2.4e7, on other machines.

## The whole night again

The eighth has ended, and predicts 7 to 14 minutes for the whole, since some of its largest jobs have twice their planned states.
The questions for 1,000 workers: does the night end, with induction? Do a dozen cheap proofs of billions of states fit at once when they go first? What does a proof keep of 1,000 members at the end? The eighth has one such proof, and cannot tell.

This is one run of 94204afd, less a few commits of that minute, on 125 machines of 8 cores, with the coordinators on another.

| | |
|---|---|
| Time | **Stopped at 587 s**, with 2 of 300 jobs left and 6.74e10 states: **8.7 µs** each. I stopped it before its limit of 780 s, since the two were forecast 13 and 58 minutes more. The 298 that ended took 7.4. |
| The limit | 12.8 s |
| Jobs ended | half at 4 s, 90% at 78 s, and all but five at 339 s. Five proofs of over 5e9 states ended, the largest with 9.7e9. |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 584: half within 0.64 s, and 99% within 2.9 s |
| By activity | searching 64%, waiting 18%, moving 3.9%, forming 3.9%, exchanging 3.1%, host 3.0%, saving 2.1%, idle 1.2% |
| By search | proofs 97.4%, shorter traces 2.3%, induction 0.1%, openings 0.1% |
| The kernel | user 69%, idle 17%, system 9.2%, taken by the host 4.7% |
| Answers | Each job that ended has its expected verdict, and all 336 traces replayed. A second run of 278 jobs on 128 workers gave the same counts, digests and traces. **17 counts of over 1e8 are unconfirmed**, and the judge fails them. |

| the largest | share | states | workers at most | µs a state, and of that searching | why |
|---|---|---|---|---|---|
| `shared-inbox`, 12 slots | 20% | 9.7e9 | 626 | 12, 3.4 | A lap's end stopped 600 members for 30 s, and a hand-over for 60 more. |
| `gpu-inbox`, 58 slots, **stopped** | 10% | 5.5e9 | 349 | 11, 6.5 | It has over three times its planned states, and began again twice. |
| `replica-chain`, 28 slots, **stopped** | 10% | 2.1e8 | 643 | 285, 275 | Dear states. Induction gave up after 40 s, though it proved the two at depth 256. |
| `failback-arm`, 54 slots | 10% | 1.9e9 | 324 | 31, 25 | Dear states. |
| `rsocket-credits`, 66 bytes | 6% | 9.3e9 | 200 | 4.1, 2.8 | |
| `mpsc-tickets`, 8 slots | 6% | 7.5e9 | 283 | 4.4, 3.5 | |
| `duplex-credits`, 16 slots | 5% | 5.8e9 | 293 | 5.5, 3.9 | |
| `duplex-credits`, 4,000 messages | 5% | 2.4e9 | 233 | 12, 3.7 | Its ranges fed a third of its members, and it did not say so. |

No worker was lost, and no proof began again for memory. Groups shrank 47 times, where they had 362. For its first 290 s the fleet made about 1.9e8 states a second, which is 5.3 µs each.

**The hand-over was my scheduler's fault**, and cost about 8% of the night. As a lap began, the shares dropped `shared-inbox` from 626 members to 219. I infer that the lap's first states seemed dear, since the cost was of the present lap; it was not logged. The other jobs' patience was counted from their arrival, so it had long run out.
A job's cost is now that of its whole search, patience runs from when a job falls short, and a claim weakens past 200 members. Only the model has tested those at this size.

## The same jobs again, and the last code

The questions for 128 machines: does a second run, on other groups, give the whole night's counts and digests, for all the jobs that it can afford? What does the eighth take on the last code, calm and under faults?

The second run of 278 jobs took 208 s, at 4.7 µs. The eighth then ran three times on the same machines, with induction. Under faults, two machines of 16 were cut off at 64 s and stayed so, and the scheduler was killed 3 s later.

| | 44575647 | 2e984b56 | 2e984b56, under faults |
|---|---|---|---|
| Time | 209 s | **153 s** | 179 s: **1.17 times** |
| States, and µs for each | 4.08e9, 6.6 | 4.08e9, **4.8** | 4.08e9, 5.6 |
| The limit | 6.0 s | 6.0 s | 6.0 s |
| Jobs ended: half, 90% | 5 s, 120 s | 4 s, 104 s | 4 s, 133 s |
| Workers finished | They held their places, but 117 waited for the last 50 s. | all at once: no tail | likewise |
| Small jobs: half, 99% | 0.49 s, 2.6 s | 0.57 s, 3.3 s | 0.48 s, 3.0 s |
| Searching, forming, waiting, moving, idle | 55, 25, 5.2, 3.9, 3.4% | 75, 1.9, 5.0, 5.2, 3.5% | 71, 2.2, 6.7, 3.6, 7.0% |
| Proofs, shorter traces | 64, 35% | 84, 14% | 80, 19% |
| The kernel: user, system, idle, taken by the host | 56, 7.4, 29, 7.2% | 76, 9.6, 7.4, 6.9% | 70, 8.5, 15, 6.5% |
| Answers | None of 246 was wrong. | None of 191 was. | None of 217 was. Each count, digest and trace is the calm run's. |

**Few workers for a shorter trace was a wrong guess** (f4a33c32, taken back in 2e984b56). It raised that search's own efficiency, and left it as the last job, in a level of 50 s that no newcomer could join. The report's tail did not show this, since a waiting member counts as held.
In the calm run `stripes-flush` counts one recovery, which no log explains. It was the last job, as its attempt at induction and a wait kept it on one worker for 40 s.

## One large proof on 128 workers

The questions for 128 machines: what share of one thread's speed does a lone proof of over 1e9 states keep, from submission to verdict, and how much sooner does it end than on 0.6.0? What do a silent loss, steady kills and slow workers add? Does its digest equal that of levels? One machine has no network between members, and too few cores.

The *wide* job is `rsocket-credits` with `HALF=3 RQ=10 SQ=10 BYTES=60`, and has 3.00e9 states. The *long* one is `stripes-flush` with 9 slots and 162 messages, and has 2.39e9. I took both for protocols that cells were not tuned on, and was wrong: **they were, at other sizes**. The stragglers' fix came from this very wide job.
Each figure is one run with induction off, on one set of 16 machines. The same run twice differs by about 4%. The first column is of f3550876, and the others of 3bc4ecbc with the stragglers' fix, which the long job's run with slow workers lacked.

| | wide, at first | wide | long | target |
|---|---|---|---|---|
| From submission to verdict | 91 s | 95 s | 79 s | |
| The limit | 4.5 s | 4.5 s | 3.5 s | |
| Of one thread's speed | 63% | **60%** | **52%** | 70% |
| 0.6.0 | 197 s: 2.2 times | **2.1 times** | 127 s: **1.6 times** | 2.5 |
| Bytes between machines for a state | 20 | **19**; 0.6.0 sent 95 | **12**; 0.6.0 sent 11 | 40 |
| A worker killed every 10 s, and started again | **1.03 times** | | **1.00** | 1.3 |
| A machine cut off at half time | **1.18**, or 1.10 less the 8 s to notice | | **0.98** | 1.1, and that time |
| Four workers stopped for 90 ms in 100 | 1.24 | **1.03** | **1.09** | 1.3 |
| Searching, idle, moving, exchanging, waiting, host | 68, 7.0, 7.2, 5.4, 4.2, 4.6% | 69, 6.4, 6.6, 5.4, 4.5, 4.6% | 60, 17, 4.5, 3.5, 5.8, 3.7% | |

All runs of a job gave one count and digest, and so did 0.6.0, which took the wide job by levels and the long one by stretches.
One thread's speed is from bounded runs: 43 s of `check` within its first 3e7 states, alone on four machines each. It was 4.1e5 states a second for the wide job and 4.6e5 for the long, and the machines ranged from 0.8 to 1.2 times that. Eight at once on a machine made 4% less.

**Both targets of speed are missed.** A member searches at 87% and 86% of a thread's speed, but only for two thirds of the time. The largest loss of the long job is its first 13 s, in which one worker makes the opening, the survey and the compiles. Without them it would keep 62%.
0.6.0 is nearly as fast on that job once it runs, and loses in its tail.

A third job, `duplex-credits` with 4,000 messages, took 138 s for 2.39e9 states, and waited for 35% of that. Its rate fell from 2.5e7 to 8e6 within 50 s, and then leapt to 3.4e7. I do not know why.

## Before the last night

The question for 128 machines: with the new analysis, induction and cells, do the eighth and the 278 lesser jobs give their earlier counts and times? What it finds can still be mended, and the jobs are days of one core.

These are single runs of bb67989b, with induction. The 278 jobs took 290 s where they had taken 208, and the eighth 206 s where it had taken 153. I first feared a regression, but every engine's searching rose alike, by 1.35 times, and three protocols took the old and the new build the same time on one core here, within 4%. So I put it down to the machines, though I did not run the old build on them.

No verdict changed, and no count of a proof. 28 digests did. One search for a shorter trace now stops at fewer states. The one recovery was a search by levels whose trace needed a level that it had not kept.
The static program of this run, and of all my earlier ones with induction, carried an older prover than its commit's, since the compiler's cache had missed that file. 406e7334 mends that.

| the eighth | |
|---|---|
| Time | 206 s for 4.08e9 states: 6.5 µs each |
| The limit | 6.0 s |
| Jobs ended | half at 5 s, and 90% at 105 s |
| Workers finished | all at once: no tail |
| Small jobs | 205: half within 0.74 s, and 99% within 4.3 s |
| By activity | searching 74%, waiting 5.8%, moving 4.4%, host 3.6%, exchanging 2.9%, idle 2.9%, forming 2.8%, saving 2.0% |
| The kernel | user 77%, system 8.7%, taken by the host 7.4%, idle 6.4% |

## The last night

The questions for 1,000 workers: does the night end, and what is its largest part now? Do its 17 largest counts equal the last run's? Does one proof of 5e10 states end with a machine lost, and at what share of a thread's speed? The last night had groups of 600, whose stalls no smaller fleet has shown.

This is one run of 89c53e75, with induction, on 125 machines of 8 cores, with the coordinators on another. Jobs that both nights ended took as long to search as before, so the machines were alike.

| | |
|---|---|
| Time | **Stopped at 662 s**, with the same 2 of 300 jobs left, and 6.47e10 states in the results: **10.2 µs** each. The other 298 had ended at 544 s, and took 6.6, where they had taken 7.4. |
| The limit | 12.3 s |
| Jobs ended | half at 7 s, 90% at 88 s, and all but five at 329 s. Five proofs of over 5e9 states ended, and induction proved ten jobs. |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 659: half within 0.66 s, and 99% within 2.7 s |
| By activity | searching 74%, waiting 11%, moving 4.1%, host 3.0%, exchanging 2.9%, saving 2.2%, idle 1.5%, forming 1.3% |
| By search | proofs 98.0%, shorter traces 1.8%, openings 0.1%, induction 0.1% |
| The kernel | user 78%, idle 8.9%, system 8.5%, taken by the host 4.9% |
| Answers | None of 959 was wrong, and all 370 traces replayed. Another run has given each of the 288 counts, with its digest. That confirms the 17 of the night before. |

| the largest | share | states | workers at most | µs a state, and of that searching | why |
|---|---|---|---|---|---|
| `replica-chain`, 28 slots, **stopped** | 19% | 2.5e8 | 676 | 502, 488 | Dear states. Induction now declines it at once, by its forecast. |
| `gpu-inbox`, 58 slots, **stopped** | 18% | 1.2e10, and then 2.9e9 again | 597 | about 8, 6 | It passed `max_states` at about message 40 of 174. |
| `shared-inbox`, 12 slots | 12% | 9.7e9 | 402 | 7.9, 3.3 | A lap's end stopped it for about 60 s. It had taken 12. |
| `failback-arm`, 54 slots | 8% | 1.9e9 | 290 | 30, 25 | Dear states. |
| `mpsc-tickets`, 8 slots | 6% | 7.5e9 | 215 | 5.0, 3.5 | It waited for 15%. |
| `rsocket-credits`, 66 bytes | 5% | 9.3e9 | 235 | 3.9, 2.8 | |
| `duplex-credits`, 16 slots | 5% | 5.8e9 | 230 | 5.3, 3.9 | |
| `duplex-credits`, 4,000 messages | 3% | 2.4e9 | 161 | 8.2, 3.5 | It waited for half. It had taken 12. |

I stopped the night before its limit of 1,120 s, since it could not end as it should. `gpu-inbox` could only become `incomplete`, and `replica-chain` was forecast from 27 minutes to 2 hours more, where the budget had 18 minutes.

**A job past `max_states` can be searched three times.** After its limit, `gpu-inbox` went in order, and within 25 s was back in no order, with the very bounds that had passed the limit. By the rules I infer that the limit undid its raised bounds, and that the proof in order then met their waits and raised them again. I did not see the third search.

**The calm night dropped a healthy member.** At that lap's end one member of `shared-inbox` was out of its peers' reach for over 10 s, and its cells were searched again. For about 45 s after that the leader showed no member busy, and mostly none that owed it an answer.

### One proof of 5e10 states

The same machines then took `stripes-flush` with 12 slots and 228 messages, with induction off and a limit of 1e11 states. One machine of 8 was cut off at about 120 s, and stayed so. This is one run.

| | |
|---|---|
| Time | **242 s**, `safe`, for 51,778,791,719 states: 4.7 µs each |
| The limit | 9.8 s |
| Of one thread's speed | **42%**, against a target of 55%. One thread made 5.1e5 states a second over 17 s of its first 2e7 states, as the mean of 16 of those machines, which ranged from 2.8e5 to 7.2e5. |
| Workers finished | all at once: no tail |
| By activity | searching 62%, waiting 9.8%, exchanging 6.2%, idle 5.8%, host 5.8%, moving 5.1%, saving 2.3%, forming 1.8%, compiling 1.4% |
| The kernel | user 68%, idle 13%, system 12%, taken by the host 6.4% |
| Bytes between machines for a state | 17 |

Its first 22 s made nothing that was kept: one worker prepared it, and a first proof began again. At its best it made 3.5e8 states a second.
No second run has its digest. But the night has the same ring with 24 and 36 messages, and this count is exactly that of 36, plus 16 times their difference.

## The last eighth

The questions for 128 machines: what does the eighth take on the last code, calm and with an eighth of the machines and the scheduler lost? Does it end without induction?

These are single runs of 89c53e75, in a row on one set of machines. Under faults, two machines of 16 were cut off at 65 s and stayed so, and the scheduler was killed 3 s later.

| | with induction | the same, under faults | without induction |
|---|---|---|---|
| Time | **147 s** | 177 s: **1.20 times** | **Stopped at 286 s**, with `replica-chain` left. The rest took 175 s. |
| States, and µs for each | 4.08e9, **4.6** | 4.08e9, 5.6 | 4.22e9, 8.7 |
| The limit | 6.0 s | 6.0 s | 6.3 s |
| Jobs ended: half, 90% | 4 s, 86 s | 4 s, 141 s | 4 s, 135 s |
| Workers finished | all at once: no tail | likewise | none |
| Small jobs: half, 99% | 0.47 s, 2.1 s | 0.48 s, 5.4 s | 0.48 s, 2.4 s |
| Searching, waiting, moving, forming, idle | 76, 4.9, 4.0, 1.5, 3.5% | 74, 4.6, 3.6, 1.8, 6.7% | 86, 2.4, 2.1, 1.1, 3.1% |
| The kernel: user, system, idle, taken by the host | 80, 10, 6.2, 3.9% | 72, 8.6, 16, 4.1% | 86, 6.3, 4.1, 3.5% |

None of the 721 answers was wrong, and all 302 traces replayed. Each count and digest is that of another run. The last job with induction was `faa-revoke`, as the dearest large proof.

## What stands in the way

| target | measured, in one run each | |
|---|---|---|
| The whole night ends | stopped at 662 s, with 2 of 300 left | missed |
| Jobs of 5e9 states among those that end | five | met |
| 4 µs a state | 10.2; the jobs that ended 6.6; the eighth 4.6 | missed |
| A tail of at most 15% | not reached; none in the eighth | |
| The eighth 3 times sooner than on 0.6.0 | 147 s with induction, where 0.6.0 had not ended after 1,682 s. Without induction it does not end. | met only with induction |
| 99% of small jobs within 2 s | 2.7 s; in the eighth 2.1 | missed |
| 1.2 times as long under faults | 1.201, losing an eighth of the machines in place of a tenth | just missed |
| A calm night loses no worker | One member was dropped from a group. | missed |
| No search twice | A job past `max_states` is searched two or three times. | missed |
| A running job says where its states come from | after 20 s | met |
| Four in five forecasts within 3 times, at 2% | 10 of 23, on earlier code | missed |

- **Two held-out jobs do not end, and no scheduler can change that.** They took 37% of the night. `replica-chain` takes 490 µs of searching for a state, and induction declines it. `gpu-inbox` with 58 slots has more states than `max_states`, where its smaller sizes in the night suggest 6e8. Neither was profiled.
- **Searching alone takes 4.5 µs** for the 298 jobs that ended. The giants take 2.4 to 3.9, and `failback-arm`, `faa-revoke` and `duplex-credits` at depth 256 take 14 to 25.
- **A lap's end stops a large group**: 402 members for about 60 s. That job is 44% of all waiting, and the long `duplex-credits` 14%.
- **Moving, exchanging, saving and the host take 12%**, in every large proof alike.
- **Small jobs** wait about 0.3 s. The slowest take 1.5 to 2.5 s of one core with no cluster at all: in their openings, and in the reference checker's confirmation of a hang.
- **The search in order at `max_states`** keeps a verdict from depending on timing. [Four ways around it](paying-once.md#the-second-search-at-max_states-once-more) each fail. The repeat in no order has no such reason.

## The eighth with default options

The questions for 128 machines: with induction off, fabric 8 and the fixes of 0.8.0, does the eighth end, where does its time go, and what share of its states is searched twice? Does a second run give its counts? Its large jobs are days of one core, and only a fleet has groups that grow, shrink and share their room.

This is one run of 66b7db8d, with no fault, on 16 virtual machines of 8 cores, whose traffic goes through tunnels on their own cores. A worker had 3,400 MiB of memory and 3 GiB of disk. **It does not end.**

| | |
|---|---|
| Time | **Stopped at 481 s**, with 2 of 38 jobs left, and 4.78e9 states: **12.9 µs** each. The other 36 had ended at 231 s. |
| The limit | 7.1 s for those states, at 0.19 µs each |
| Jobs ended | half at 4 s, and 90% at 200 s |
| Workers finished | None, so the tail was not reached. |
| Small jobs | 480: half within 0.74 s, and 99% within 3.1 s |
| By activity | searching 75%, waiting 5.8%, host 5.7%, moving 3.9%, idle 3.1%, saving 3.0%, forming 1.5%, exchanging 1.0% |
| By search | proofs 92%, shorter traces 6.8%, openings 0.5%, random runs 0.3% |
| The kernel | user 75%, system 12%, idle 9.6%, taken by the host 3.8%, waiting for the disk 0.1% |
| Searched twice | about 2.8e7 states: **0.6%**, against a target of 1% |

| the last | share | states | workers at most | µs a state | why |
|---|---|---|---|---|---|
| `faa-revoke`, 28 slots, **stopped** | 57% | 9.3e8 | 107 | 36 | More work. It had ended with 2.9e8 states before [fabric 8](fabric-8.md), and its forecast is now `max_states`, or 47 minutes more at least. Its proof went by levels, and I did not find out why. Random runs took its first 78 s. |
| `replica-chain`, 26 slots, **stopped** | 11% | 2.6e7 | 18 | 250 | Dear states, as before: 97% of it was searching. Its forecast was 3 h 40 min more. |
| `duplex-credits` with a bug, depth 256, at 231 s | 5.5% | 1.1e7 | 18 | 291 | Waiting for others. Eleven of its 15 members were told to leave at 81 s, and were held until 230 s. Moving was 42% of it. |

**What was searched twice.** I added the fresh starts in the logs, the recoveries, and each fall of a job's count. The counts are sampled every 2 s, so the sum is a little low. No job ran out of room, was set aside or lost a member.

- `gpu-inbox` began again with `fabric.stores=8` after 2.3e7 states.
- The one recovery searched the 4.1e6 states of `faa-revoke` with `BUG=3` again, as its trace needed a level that was not kept.
- Seven fresh starts of young groups that had grown cost 1.0e6 in all, and first tries at a shorter trace 4e5.

**The answers.** The same machines then ran the 36 jobs again, without the two, and with 143 small jobs. That took 144 s, or 4.8 µs a state. The judge found none of the first run's 518 answers wrong.

| answers | confirmed by |
|---|---|
| 36 jobs and 480 small ones | The expected verdict, and the second run's count, digest and trace. All 226 traces replayed. |
| The seven of those with over 2e7 states | Also `counts.json`, from an earlier build, with their digests |
| The two that were stopped | **Nothing.** They have no verdict and no final count. |

The counts of up to 2e7 states rest on two runs of one build: a local search of them all was stopped after 200 s on crowded cores, with no result.
`counts.json` is unchanged. It still lacks the 14 counts of `faa-revoke` that fabric 8 changed, and its 47 entries outside the eighth were not run.
