# Planning the full night

**The problem.** The night needs 300 jobs and 2.6e11 states with default options, and we had machines for 600,000 seconds of one core. That allows 2.3 us a state, and the mean job needs 9e8 states.
The plan has 2.84e11 states and 595,000 s. At 70% of 1,000 workers that is 14 minutes. Ten would need 1.6 us a state, which only four of its 25 shapes reach.

## Which protocols can be large

Samples ran on one thread of a loaded machine, at 2,000 to 30,000 messages. The same shape's cost differed by up to four times with the load.

| protocols | states a message | us a state | part in the night |
|---|---|---|---|
| `cursor-rewind`, `faa-revoke`, and `duplex-credits` with a fixed number of replies | 6e4 to 1.3e6 | 1.4 to 2.8 | over nine tenths of the states |
| `rsocket-credits`, `gpu-inbox`, `failover-ring`, `rendezvous`, `failback-arm`, `srd-reorder` | 9e3 to 2.5e4 | 1.6 to 5 | up to 50,000 messages |
| `standby-replay`, `fetch-add-tail`, `mirrored-log`, `credit-ring` | 1e3 to 3e3 | 4 to 16 | up to 1.2e8 states |
| `stripes-flush`, `replica-chain` | grow with the position at 3,000 messages and more | about 1.5 | at most 140 messages |
| `shared-inbox`, `locked-ring`, `claimed-tasks`, `mpsc-tickets` | not linear, so hard to size or check | 1.6 to 6 | one short job each |
| `pull-credits`, `striped-flush` | under 300 | | only with a bug |

Wider shapes of `standby-replay` and `rendezvous` cost 6 to 7 us a state, and were left out for that. `nccl-port-failover` is there only with bugs, and `shared-credits` not at all, for its two streams.
Short, wide jobs of 1e9 states are missing: a sample of seconds cannot size one. Two deep bugs that did not end in a sample of 15 s were dropped.

## Checking large counts

I first meant to predict each count from small lengths. But the analysis of dead values gives up as lengths grow, so a short job's slope need not be a long one's, and a search in the right range costs minutes for each shape and build.
Instead the night holds its own check: three lengths, two laps apart, must be exactly on a line. In 14 trials on 13 protocols, at up to 1,208 messages, they were. That needs no calibration, but makes the jobs less varied than 300 separate sizes.

## Sampling the time on one thread

A first sampler timed one second from each job's 60,000th state, and put the night at 1,780,000 s. That would have tripled the efficiency. It had timed compilation, and a search by levels that `cursor-rewind` gives up after up to 17 s.
It now starts at 500,000 states, and in a long job only once that goes by stretches. With 4 s for each shape, it gave 649,000 s on a loaded machine, in one run.
