# Smaller sizes first, and a hunt before the proof

## The problem

`check` found fewer bugs at production sizes than `simulate`, because the runs beside a search are paid by its states, and wide states come slowly. The scheduler had no idea of a job's size.

## When a job hunts

| option | what happened |
|---|---|
| After the opening, always | The opening itself took 8 s for `mpsc-tickets`, 19 s for `rtrs-multipath` and over 40 s for `stripes-flush`, since one level of 263 states can take that long. |
| Decide from the opening's widths | I expected to extrapolate them. They say nothing: `stripes-flush` has the same opening, to the state, at 9e6 states and at 3e9, and so do most protocols of the night. |
| After a first turn of the proof | It would spare small jobs, but wastes that turn in every larger one. Not built. |
| Beside the proof, on a timer | It costs no latency and could go on to 2% of the job. But it slows a group's leader, and what a result says would depend on timing. Not built. |
| First of all with 100 messages and a ring or queue of 100 places; otherwise after the opening. Chosen (f4a8bedd). | The smallest copy is its own gate: a job of 5e4 to 1e6 states pays 0.1 to 0.5 s, and one that ends in its opening pays nothing. |

At first that gate leaked. Seventeen of the night's jobs of 5e4 to 1e6 states took 80 s of processor time in place of 63, and one twice as long: a first copy was taken to grow by a power of 9, even with a single size.
With 4.5 for each size, and no second copy for a job that seems to have under 5e6 states, they take 62 s in place of 61. Twenty-two smaller jobs took 30 s in place of 29. These are single runs on a busy machine, whose noise is about a tenth.

Nothing else of a job runs during its hunt. A night at 4 µs a state lasts about 200 s, so 20 s for each large job would cost a tenth of it. Hence 1 ns for each estimated state: a job of 5e9 states hunts for 5 s. The cost to a whole night was not measured.

`bench/find-bugs` gives each job one core and 15 s. It ran three times on each of two commits, alternately, on a quiet machine of 32 cores, with 31 jobs at a time.

| commit | at full size, of 24 | at any size | twins accused, of 19 | the slowest find |
|---|---|---|---|---|
| The new runs, only beside a search (1463d91d) | 10, 10, 10 | the same | 0 | |
| With the survey and the hunt (cc5c4236) | 23, 23, 23 | 24 | 0 | 12.2, 14.4 and 13.8 s; the median is about 4 s |

Eight of those ten bugs now show later at full size, by up to 3 s, since the survey and a longer shrinking come first.
`replay-batch-poll` needs a batch of exactly 32 completions whose last is the only error.
These are the bugs that the sampler was designed on.

## How a copy is searched

A whole plan for each copy gives true verdicts, but takes two to five compiles, and went on for 30 s where the copy was too large. So a copy gets ample room, one compile of a proof, and a search by levels whose work is counted.
Only if that meets something, or the first copy is too large, is a second model compiled, for a trace. So a result says that a copy had no violation, and never that it is `safe`.

## Which numbers shrink

- With 3 as a size, `RAILS=3` dragged the others up, since none might become a multiple of it: the least copy of `stripes-flush` had 45 slots, and broke a `require`. Sizes now begin at 4, and counts of threads keep their relations apart.
- A copy can have a bug of its own. A correct ring of two slots with `mod 65536` was accused at `mod 2` and at `mod 7`. A wrap now keeps the divisors that the text names, and a violation is dropped if a copy of twice the sizes is clean. No twin of the benchmark was accused, before or after.

## The estimate

The target was within 3 times for four in five large jobs. **It is missed.** The truth here is the night's manifest without its held-out protocols, whose large counts are themselves extrapolated from 0.6.0.

| estimator | within 3 times |
|---|---|
| A power of the sizes plus 3, through the last two copies; at most a fiftieth of the job's work | 18 of 49 jobs from 5e4 states up |
| Sizes from 4, many laps counted as a linear factor, and up to a tenth of the estimated work, or 3 s | 21 of 34 from 2e7 up; 25 of 47 from 1e8 up |
| With only one whole copy, an exponent of 9 and not 7 | 27 of 47 |
| And the savings for small jobs, above | 26 of 47 |

Plain powers always fall short, since the local exponent rises with the size: from 3.3 to 5.1 for `faa-revoke`, and from 4.6 to 9.6 for `shared-inbox`. An offset of 2 or 3 in each size straightens that.

What stands in the way is the 3 s. It buys copies of 1e5 states, which are 1,000 to 10,000 times smaller than the job, so an error of a fifth in the exponent is a factor of 5. Where even the first copy is too large, as for `srd-reorder`, the exponent is a guess, and the error reaches 30 times.
Against true counts it is worse. Of four large jobs that a cluster ran, none was within 3 times: `srd-reorder` was 60 times too high and `faa-revoke` 30, while `duplex-credits` was 5 times too low and `stripes-flush` 4.
A copy at 2% of a job of 1e9 states would be close enough, but takes one core a minute. That needs a survey beside the proof, which steers only the scheduler.
