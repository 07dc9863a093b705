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

A rehearsal then failed that check: `cursor-rewind` with `ADAPTER_FAILURES=1` at 32, 48 and 64 messages. I suspected quadratic growth, and then stretches, which also start at 64. It was neither: the count moves to another line when the range `0..MESSAGES` passes 64 values. With two slots and a window of two:

| ranges | 62 messages, by levels | 63, by levels | 64, by stretches | a message adds |
|---|---|---|---|---|
| `0..MESSAGES` | 292,929 | 297,740 | 326,395 | 4,811, and 5,195 from 64 on |
| `0..64` | 316,005 | 321,200 | 326,395 | 5,195 |

The analysis of dead values passes its budget at these lengths, though I did not find which of its limits makes this step. The check stays exact, and that sweep is now 32, 40 and 48. A longer sweep could cross another such step.
Each of the 25 shapes was also sampled at its longest length, over its first 25 to 1,250 messages. None showed steep growth, but such samples cannot rule out a slow one.

A second short sweep failed the check. `faa-revoke` with `SLOTS=6 WINDOW=1 FAULTS=2` had 7,606,030 states at 36 messages, 22,197,644 at 48 and 28,351,352 at 60. No state was lost: the longer jobs merged fewer.
I first suspected the ranges of its types, and then the runs that choose marks. Wider types left the counts as they were, and marks were chosen alike at all lengths. The cause is which variables the producer's flow follows within its budget:

| messages | it followed | a message adds |
|---|---|---|
| 42 | `sent`, and the status of `poll` | 240,592 |
| 44 | `sent`, but no status | 512,000 |
| 1,764 | only `gen` | about the same |
| 8,000, where `sent` is too wide to try | all small variables | not counted |

`sent` is wanted, since it decides which request is signaled, and every try with the small variables had it too. Now the narrow ones are tried without it.
That gives 13,387,174 states at 60 messages. With `SLOTS=10 WINDOW=1` at 2,000, a message adds 122,000 states in place of about 317,000.
A few lengths from 44 on, where `sent` fits by itself, still have twice the states. The sweep is now 72, 84 and 96, whose counts differ by 2,887,104 twice, as do those at 24 and 36.
