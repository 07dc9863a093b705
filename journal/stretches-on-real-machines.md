# Stretches on real machines

**The question.** With 32 workers on one machine, a proof by stretches gives the count and digest of `check`. Those workers share cores and have no network between them, so that run says nothing of efficiency.
What share of one thread's speed does a long proof keep on 32, 128 and 256 machines of one core, start-up included, and what do lost machines cost it? We start with 32, and add more only if those work.

128 machines left two questions: whether 256 keep 70% on a job of 5e9 states, and what faults cost once the scheduler is among them, and workers find their checkpoints again.

## Runs

Each is a single run, on virtual machines of one core and 4 GiB whose traffic goes through tunnels that use that core. Seconds run from submission to verdict.

At a1030a07, before marks:

| job | states | 32 workers | 128 |
|---|---|---|---|
| `faa-revoke`, 10 slots, 500 messages | 5.0e8 | 49.7 | 17.5 |
| the same, 2,400 messages | 2.4e9 | | 56.3 |
| the same, with faults | 2.4e9 | | 77.1 |
| `faa-revoke`, 3 slots, 5,000 messages | 1.1e8 | 19.8 | |
| `failback-arm`, 12 slots, 600 messages | 1.2e8 | 27.5 | 9.1 |
| `cursor-rewind`, 12 slots, 400 messages | 2.2e8 | 32.2 | |
| `faa-revoke`, 16 slots, 30 messages, by levels | 3.4e7 | 24.2 | |
| the same, 28 slots, 56 messages | stopped at 4.2e8 | | 64 |

One thread made about 3.2e5 states a second on a short `faa-revoke`. So the last row keeps about a fifth of that, against a target of 60%, though its states are wider. Its members searched for 47% of their time, and waited for 30%.
Three more jobs were stopped after 35 s on 32 workers. `srd-reorder` was searching again with late receives, and `stripes-flush` had met a bound that the pilot missed. Both causes have since been removed. `duplex-credits` grows with the square, for its two streams.

At e2501314, on 256 workers:

| job | states | seconds | efficiency |
|---|---|---|---|
| `faa-revoke`, 10 slots, 41,000 messages | 5,016,128,414 | 53.6 | 82% |
| the same, with faults | the same | 75.3 | 58% |
| the same, 5,000 messages | 6.1e8 | 11.9 | 45% |
| the held-out `gpu-inbox`, 16 slots, 20,000 messages | 3.9e8 | 11.8 | not sampled |

`check` made 4.45e5 states a second on those machines (2.4e5 to 6.1e5), between its 10th and 30th second at 5,000 messages. I had sized the job before marks, which left an eighth of its states, and so lengthened it.
That gives each worker 160 values, the easy case. A job of 5e9 states in 2,000 messages was not run, and `faa-revoke` is a protocol that we tuned on. Each job that ran twice had the same count and digest.

**Faults.** One machine was destroyed. About 20 s later, one of four domains had its workers killed, and restarted with empty folders after 8 s. Another 20 s later a coordinator lost power: on 256 workers the scheduler, on 128 another one.
That took 1.40 and 1.37 times the calm run, where the target for a night is 1.3. The silent loss cost most: the others work on until it is noticed, and then all open stretches are dealt again. Keeping the stretches of live owners would save most of that.
