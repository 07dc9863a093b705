# 0.7.0 beside 0.6.0

7cdb8e01 and 89c53e75 ran alternately, three times each, on a quiet machine of 32 cores. The later changes to `src` are the seeds of a hunt that moves, and one `catch`. No answer was wrong.

| | 0.6.0 | 0.7.0 | |
|---|---|---|---|
| `bench/night real --most-states 1e7` on 28 workers | stopped at 300 s, with 19 and 12 of 200 jobs left | 81, 77, 76 s | over 3.7 times sooner |
| µs of a worker for a state | 38, 37 | 12.4, 11.7, 11.6 | |
| 99% of small jobs beside it | 15.7, 19.8 s | 13.1, 5.7, 13.3 s | |
| `bench/spin 6,10,8` | 1.07, 0.96, 1.02 s | 0.53, 0.50, 0.51 s | |
| SPIN, beside each | 15.1, 10.1, 11.4 s | 10.4, 9.4, 9.5 s | |
| Held-out middling jobs, processor time | 17.7, 17.8, 21.3 s | 16.4, 13.7, 13.6 s | 0.77, where the target is 0.5 |
| Depth 1,024 over 16, `gpu-inbox` | 6.5, 6.8, 6.2 | 1.57, 1.07, 1.28 | The target is 1.3. Each median meets it. |
| The same, `locked-ring` | 3.6, 4.2, 3.8 | 0.93, 1.06, 1.15 | |
| The same, `replica-chain` | 3.7, 3.4, 3.6 | 1.32, 1.20, 1.11 | |
| A late state at three times the width, `gpu-inbox` | | 3.3, 3.4, 3.7 | The target is 2. |
| The same, `replica-chain` | | 2.0, 2.0, 2.1 | |

The second run of 0.6.0 passed the ten minutes that a run had, in its night or the check of that, so it has no figure for the night. The slowest middling job, by medians, took 0.87 of its time on 0.6.0.

## Coordinators

These figures of 0.5.0 were not taken again, and so left the manual. They are of three runs of `bench/slowest`, with one core for each coordinator.

| | seconds |
|---|---|
| 10,000 cancelled jobs have ended | 1.3 to 1.8 |
| that `cancel` returns | 2.0 to 2.9 |
| the slowest `status` beside huge submissions | 1.3 to 1.9 |
| one coordinator with a year's store is ready | 11 to 13 |
