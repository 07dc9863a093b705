# Estimating a running job's size

## The problem

A trial as a new user spent over half its time guessing which sizes would finish. A running job showed its states so far, and nothing of how many were to come.

## The data

The safe jobs of the coupled and wide nights and of their middling manifests, and the examples, ran with `--exhaustive`, also with their slots, windows and
messages drawn around those sizes. Each run recorded the width and the [sweep line](../docs/design/visited-set.md#the-sweep-line) of every level. 98 ended
within 40 s with 300,000 states or more, up to 14 million. Larger jobs were cut off, so they are not in the data. Each estimator was asked after every hundredth
of a job's states. The constants were fitted on the 65 jobs of the wide night and the examples, and the 33 coupled jobs were kept for a test.

## Options

Each cell gives the share of moments with a range, and then how often the true size lay in it.

| estimator | wide and examples | coupled | worst miss |
|---|---|---|---|
| Widths alone: once they have fallen by a tenth, the rest is at most the past, scaled by that fall | 18%, 99% | 23%, 83% | 18 times |
| States for each message in the later half so far, times the messages left; half to double | 86%, 43% | 77%, 36% | 7 times |
| Levels left at the line's pace, times the width: a quarter of that, up to all of it with its growth | 72%, 82% | 61%, 68% | 3.4 times |
| The same, with a lower end that shrinks with the square of the share of levels left | 72%, 99% | 58%, 94% | 3.5 times |
| That, from the fourth message on, with a quarter added to the upper end. Chosen. | 62%, 99.8% | 44%, 98.1% | 1.04 times |

Widths alone say nothing in the first half of a job, when an answer is of use: a ring's widths are flat for most of its search. The second is too high late in a job.
The line is the slowest run, so when it has ten messages left, most runs have none.

The chosen range is 2.8 times wide at the median in a job's first half, where it is shown 39% of the time for the wide jobs and 23% for the coupled ones. The last three
rows show nothing past a factor of four.

## Wrong guesses

The early misses on the coupled jobs came from a pace that was taken from one message. Mending that used up the test set, so 100 more jobs were drawn, of which 27 were large
enough. The range held 100% of the time for the 18 wide ones, and 91% for the 9 coupled ones, and never missed by more than 3%. They are new sizes of the same protocols.

The upper end at first had no margin, and no recorded job minded, since all of them narrow at the end. A ring of 900,000 messages does not: its true size was above the range
half of the time, by up to 5%. The ripple of its widths also looked like growth, which made the range come and go.

## What it cannot do

A variant with few messages, such as `mpsc-tickets` or `shared-inbox`, gets a range only at its very end, or never. Nor can it foresee a protocol that changes its behaviour late,
a violation, or a proof by another method.

## Proofs by cells

The scheduler [no longer shares workers](sharing-a-night-of-wide-jobs.md#the-cheapest-states-first) between such proofs by this estimate, so it now serves only their owners.
The data are three runs of the eighth on 128 workers, and its six open proofs of over 3e7 states. At 2% of their states they were at 3 to 35% of their messages, and smaller sizes were 0.2 to 180 times the truth.
Cells give the forecasts that were within three times, and the last column the mean squared error of the logarithm.

| smaller sizes choose between these powers of the even forecast | at 0.5% | 2% | 8% | 30% | 60% | error |
|---|---|---|---|---|---|---|
| 1.5 and 2, and freely in the first eighth of the messages | 3 of 15 | 5 of 16 | 15 of 18 | 15 | 15 | 2.6 |
| **1.75 and 2.5, and at most 100 times the work so far** | 7 | 15 | 14 | 15 | 15 | 1.0 |
| 2 and 3, and at most 50 times | 9 | 16 | 14 | 14 | 15 | 0.95 |

**These are fitted on the same six jobs**, and any cap near 50 flatters the column for 2%, which asks for just that growth. A job that has had a thousandth of its work is now forecast ten times too low.
`srd-reorder` stays wrong to its end: four fifths of its states lie in the first half of its messages.

**The fit did not hold on new jobs.** The whole night had 28 proofs of over 1e8 states that ended and are not in the eighth. The time that each showed its owner was within three times of the searching left for 10 of 23 at 2% of the states, 20 of 28 at 8%, 25 at 30% and 21 at 60%.
So the target of four in five at 2% is missed. All misses at 2% were too low, by up to ten times, and all from 30% on too high. The next try should let the power fall as a proof goes on.
