# Spare workers, and a reserve for small jobs

**The question.** What would the scheduler waste in a night of 300 jobs on 1,000 workers, with small jobs beside it?

## A lead for jobs that cannot catch up

With shares in proportion to the work ahead, a job that uses its workers poorly falls behind, and ends alone. Now a search by levels counts double, and each job is planned to end early by twice the least time that it could take.

| `night_model`, in seconds | `mixed-128` | `mixed-1000` |
|---|---|---|
| before | 459 | 492 |
| levels count double | 460 | 496 |
| the lead | 460 | 481 |
| both | 454 | 476 |

Those runs let a proof use at most one worker for each message left, which the model does not keep. Holding proofs twice as close to their shares gained nothing, and made 3,595 changes of group for 1,942.

## Small jobs

A trial gets most of its worker's own time, but its compiler is a child process, which shares the core evenly with the large job. So a few workers now stay free while small jobs keep coming, which costs 0.8% of 1,000 workers and 2.3% of 128.
With none free, a trial goes to a proof's owner, for whom no group waits. The gain of these two was not measured on real machines.

They cannot meet the target of 95% within 1 s. On one worker with no other job, on a busy machine, 50 of the night's small jobs took 1.4 s at the median and 3.5 s at 95%. Only 0.1 to 0.2 s of each passed outside the job's own run.

## What did not break

600 real workers on one machine enrolled within 7 s. Idle, they took a tenth of a core on each coordinator.
200 workers whose steps were slowed by sleeping ran 40 proofs at once, and all but one of the last 14 ended within 3 s of each other. One proof on 350 or 600 such workers saturated their four cores and hardly got on, so groups above 256 remain untried.
