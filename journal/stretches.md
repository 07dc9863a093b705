# Long proofs go by stretches

One job could not use the fleet. On one-core machines 0.4.0 kept 55% of one thread's speed in a group of 8, 23% in 32 and 11% in 96.
An empty barrier costs 16 ms on 128 machines, and under a hash every step of a path crosses the network. The design is in
`docs/design/stretches.md` of 48af1956. [Cells have since replaced them](one-engine-for-proofs.md).

## The options

Throwaway prototypes, on 128 small machines and a synthetic graph of 1e5 states a level, at 1 and 4 µs a state:

| design | efficiency | |
|---|---|---|
| a cheaper barrier | 5 and 15% | |
| running ahead with depth labels | 10 and 27% | It expanded 158% more states. |
| hashing with no order | 18 and 35% | It sends the same bytes, in batches that are too small. |
| stretches without seeds | 2% | A level spans only 7 to 11 values. |
| stretches from seeds | 74 and 69% | It has no depth, so only proofs can use it. |

## Choices in building it

- **Closed, then final.** An audit before each report would read a table many times. Passing "no more exits" from owner to owner would put
  a hop and a slice of work between any two stretches, or some 10 s for 2,000. So the dealer closes any number at once by their counts, and
  the audits follow side by side. "No more exits" is still sent, off that path: without it a lost last batch is a hang, not a failed check.
- **Seeds come from `expand`,** not from the cheaper `take_steps`. A proof's reductions then need to promise nothing about the latter.
- **No survey.** Every checkpoint is a fact about the job. A new dealer starts from the best that it knows, and again if it hears of a better.
  So a member that is still compiling holds up nobody.
- **A loss deals all open stretches again.** Dealing only the lost one would need its successor to take a second, different series of batches.
  That would save a stretch's time or two, and weaken the one rule of termination. It was not built.
- **No teams within a long job.** A value that is too large sends the whole job to the search by levels, from its start. Sharing a stretch
  by hash got 44 to 50% in the prototype.
- **Tables and queues are the shard's,** one of each for a value. All of the search's own work is then about 9% of a profile.

## Measurements

All are single runs of `group_bench --proof`, in which real members search on simulated clocks. The build had -O1, and the machine was so
crowded that a run's time varied by a third. Counts and digests were equal wherever both searches ran.

| job | members | by levels | by stretches |
|---|---|---|---|
| `faa-revoke`, 4 slots, 100 messages, 7.0e6 states | 1 | 23.2 s | 20.5 s |
| `failover-ring`, 6 slots, 5,000 messages, 2.2e6 | 1 | 5.6 s | 4.5 s |
| the same with 10,000 | 1 | 11.0 s | 13.3 s |
| `mpsc-tickets`, 2 slots, 40 messages each, 9.7e6 | 16 | 3.5 s, 53 bytes a state | 2.0 s, 8 bytes |

On 256 members of unequal speed, with four values each, members were busy for 84% of the time. Nearly all waiting was in the last value's time.

| change | by itself |
|---|---|
| Scouts go on from each other's runs. Each had walked the whole job, at 0.1 ms a value. | `failover-ring`, 5,000 messages: the share of scouting fell from 35 to 23% on 8 members, and from 55 to 36% on 48. |
| The beam begins 8 values ahead, not 16. | With 5,000 expansions, seeds reach 61% of a value of `cursor-rewind` (16 slots) in place of 53%, and four times as much of `striped-flush`. From 48 ahead they reach less again. |

## What failed

At first a member that ran out of memory with one value sent the job to levels. In `check` the threads share their memory, and levels hold some nine values at once.
So `cursor-rewind` (16 slots, 64 messages) on three threads and 256 MiB went to disk, and slowed to 65,000 states a second. Fewer threads now search instead:
there, one at about 450,000. Neither run had ended after 200 s; with ample memory the job takes 98 s.

Groups were 30% busy for their first 0.7 s. I guessed that the first seeds were too few, since no size is known yet, and let idle members scout again
in rounds of three times the size. It changed nothing. Nor did six times the seeds, or quicker batches. Seeds of 500 expansions already reach 56 to 90% of
their value on three protocols, and the whole of each value from the third to fifth on. The fault was in `group_bench`, which charged the time of compiling to each member that read its clock when made.

With that mended, scouting again still gained nothing (51 to 76% of the time in searching, against 57 to 78% without, on four protocols and 16 members),
so it was taken out. Members that wait are at the job's end, where the time goes to whole values.
