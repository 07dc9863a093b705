# How many large jobs to admit, and how to size their groups

These were 0.1.0's rules; `one-line-of-jobs.md` has what replaced them.

A job's size is unknown until it ends. Admit too many and they fill the fleet's memory with none finished; move partitions too
often and the searches stand still. A night on 1,000 machines is too dear to try each rule on, so `night_model` runs the real
`Scheduler` against modelled searches.

**All figures here are modelled.** The model assumes 4.5 million states/s on one worker, 7% more work for each doubling of a
group, 62 µs a peer and level, 2e8 states in a worker's memory, and 1.5e7 states/s moved. "Live" is the share of its states that a
job holds at once: 0.05 with a good sweep line, 1 with none. With no overhead at all, the worst night would take 331 s and the
ordinary one 20 s. Each cell has two seeds.

| rule | ordinary, live 0.05 | worst, live 0.05 | worst, live 1 | moves in the last |
|---|---|---|---|---|
| First version (a53c938) | 47, 45 | 430, 433 | 928, 905 | 2,912 |
| Young jobs count only as lower bounds in the forecast | 47, 45 | 430, 433 | 889, 891 | 2,646 |
| + grow for memory by half, not by one | 47, 45 | 430, 433 | 765, 787 | 2,043 |
| + the same, but wait for enough free workers (dropped) | 47, 45 | 430, 433 | 829, 802 | 2,424 |
| + give each job its forecast peak at once | 47, 45 | 414, 412 | 767, 756 | 2,024 |
| + share the rest equally within a user (dropped) | 48, 46 | 416, 415 | 751, 772 | 1,926 |
| + share the rest by level width | 44, 39 | 408, 408 | 762, 753 | 1,995 |
| + wait one move's time between moves (dropped) | 43, 38 | 406, 403 | 742, 727 | 1,813 |
| + wait three | 44, 39 | 414, 406 | 699, 692 | 1,179 |
| As committed (faab909), where replacing a member takes no extra half | 44, 39 | 417, 408 | 730, 727 | 1,223 |

Each "+" row builds on the last row that was kept. Before the width rule, the weight was the square root of the workers that a
job can use.

## What went wrong first

The first run took 1,329 s on the worst night with no sweep line, and a test on 8 workers called jobs too big that fitted in 6.
The modelled leader went on saying that it was out of memory while its new members were loading. The scheduler took each such report for a
new shortage, evicted another job, and within a second had given one job the whole fleet and then given it up. The model
was wrong there, but it showed that a real report can be as stale. A shortage now counts only under the latest term.

The forecast was first the mean of all peaks seen so far. Young jobs, which had not had time to need anything, kept it near 1, so
every wave admitted too many: on 8 workers, most jobs were requeued several times. Treating unfinished jobs as lower bounds fixed
that small case. I expected it to fix the large one too, but it gained only 3%; there the time went into moves.

## Fairness against the night's length

Splitting spare workers by user gives a light user's job a large, less efficient group. I tried guaranteeing each job a part F of
an equal share first.

| F | ordinary, live 0.01 | worst, live 0.01 | worst, live 1 |
|---|---|---|---|
| 0 | 41, 37 | 406, 407 | 728, 703 |
| 0.65 | 44, 41 | 399, 401 | 726, 731 |
| 1 | 44, 43 | 388, 389 | 730, 737 |

Fairness costs the worst night 4% and gains the ordinary night more than that, because an equal share starves the few widest
jobs. F stayed 0, until real machines showed the model to be too kind.

On one-core machines with a round trip of 2 ms, a state cost 587 ns in a group of 8 and 1,139 ns in a group of 32 (two sizes of one
variant). `night_model 0.27` multiplies a state's cost by the group's size to the power 0.27, to come near that.

| spare workers go | ordinary, live 0.01 | worst, live 0.01 | worst, live 0.05 | worst, live 0.12 |
|---|---|---|---|---|
| equally to users (93f00ca) | 114, 110 | 615, 613 | 571, 566 | 763, 767 |
| equally to jobs | 120, 116 | 551, 552 | 560, 560 | 757, 765 |
| by width alone | 102, 98 | 530, 532 | 539, 542 | 743, 783 |
| to users up to 3 a job, then by width | 104, 99 | 531, 532 | 539, 542 | 743, 783 |
| the same, up to 4 | 103, 100 | 544, 541 | 552, 549 | 740, 784 |
| the same, up to 8 | 104, 100 | 567, 564 | 574, 574 | 751, 759 |
| up to 3 a job or one group of the mean size (chosen) | 103, 99 | 531, 533 | 539, 542 | 747, 787 |

So equal shares by user cost the worst night 16%. Users still take turns for trials and for admission, which is where a wait is felt. With the plain limit of 3, a test caught a second user's job stuck on one of 16 workers: young, it was narrow, and
slow, it stayed so. A group of the mean size costs nothing, so every user may claim one. Weighting by width to the power 1.5 took about 4% more off the ordinary night; I left it, as the model's level widths are
far smoother than real ones. At live 0.12 the 300 jobs no longer fit together, and the rule hardly matters.

## Left open

With no sweep line the worst night is still twice its floor. Nothing is known when 300 jobs arrive together, so all are admitted,
and about 250 are requeued over the first 150 s.
At the real machines' costs such a night takes about 1,565 s, and took 1,530 s with equal shares by user.
