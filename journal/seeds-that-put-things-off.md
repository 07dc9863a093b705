# Seeds that put things off

**The problem.** In [the full night](the-full-night.md), `duplex-credits` got 1 to 3 workers' worth from 20 or more.

**The measure.** `seed_bench` gives 20 stretches of one value their seeds and no entries, and counts what the last has after each round of passing exits on. It needs one core and no clock.
`group_bench` then gives a group's *worth*: its members' time in searching, over the job's time, on simulated clocks.

**The cause.** The scout's one random run delivered all the replies within its first few values. No step takes a delivery back, so its seeds led only to states with no reply left.
Scouts already kept faults unspent, for the same reason.

| option | judgement |
|---|---|
| Measure progress by the longest stream alone. | Not built. The same states stay out of the seeds' reach. |
| One wide beam through the whole job. | Not built. It is serial, so a beam of 2% caps a group at 50. |
| A random run that shuns the other streams' deliveries. | Not built. A reply that was only sent shows in no counter, and then stands in the way of a credit. |
| The shortest way to each delivery, and several runs that serve the streams in different orders. | Chosen. A shortest way has no step that could be put off. |

| states of one value that seeds reach | before | after | a message adds about |
|---|---|---|---|
| `duplex-credits SLOTS=2 REPLIES=8` | 135 | 69,152 | 70,000 |
| `SLOTS=3 REPLIES=4` | 998 | 197,526 | 195,000 |
| `SLOTS=3 REPLIES=8` | 990 | 600,678 | 600,000 |
| 100 messages each way, after 12 rounds | 155,239 | 922,274 | not counted |

The "after" column is from the first version, which guessed the streams' lengths, and had a wider beam.

## Groups

Each figure is one run on a crowded machine. Jobs were far shorter than the night's, with their clocks dilated. Both tools lack the bounds that a job's pilot would raise, so some shapes have up to ten times their real states.

| worth of 100 members | before | after |
|---|---|---|
| `duplex-credits SLOTS=2 REPLIES=8`, 600 messages | 14.7 | 78.3 |
| `mirrored-log`, 14,705 | 60.5 | 67.8 |
| `failback-arm`, 1,081 | 79.2 | 75.7 and 77.1 |
| `rsocket-credits`, 1,041 | 52.6 | 45.0 and 45.1 |

The night's seven other shapes with under 25,000 states a message get 69 to 86 of 100. Its 14 remaining shapes were too dear to simulate on 100.
On 20, `rsocket-credits` gets 13.4, and all other shapes 15 to 19.

**The cost.** A shortest way takes 6 to 99 expansions a value, where a random one took 4 to 14. Members that begin their stretches together each walk much of the same way, so this grows with the group.
That is what `rsocket-credits` loses: a fifth of its 100 members scout. Its seeds also need more than 20 values to reach a whole one, as they did before.

**What failed.** At first a run learnt that a stream had ended by failing to deliver on it, which cost up to 3,000 expansions for each run. The model now tells the lengths.

## If a proof still does not spread

A shortest way can itself do something that cannot be undone, and 32 runs cannot cover three long streams. So the dealer cuts a group that gains less than a third to twice its worth.
A closer cut would make the group look good, so that it would grow and be cut in turns.
