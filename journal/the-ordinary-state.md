# The ordinary state

## The problem

The night's ordinary states take 4.8 µs of searching, where the roofline is 0.19 and the whole budget is 4. **This work gained 1.0 to 1.1 times, and so missed.** It says where the rest is.

All figures are of proofs at the night's sizes, on one thread, over the first 0.5 to 3 million states. I tuned on these protocols. Old and new ran at the same time on one core of a machine whose other cores were all busy. Each figure is one such pair, and repeats to about 1%.

## Where a state goes

These are instructions for each state that is found, counted by callgrind with AVX2. Four in five of those states are also expanded.

| | `stripes-flush`, 12 slots | `duplex-credits`, 12 | `shared-inbox`, 8 |
|---|---|---|---|
| bytes of a state | 176 | 432 | 464 |
| steps of the kernel | 7.1 | 10.0 | 8.4 |
| successors and rests that are blanked | 2.7 | 2.4 | 2.9 |
| **all** | **10,989** | **15,889** | **13,147** |
| generated code: steps, scans and keys | 2,230 | 3,097 | 2,772 |
| generated code: blanking | 1,737 | 2,049 | 641 |
| playing the tape | 996 | 1,272 | 785 |
| hashing, encoding and decoding | 1,254 | 2,308 | 1,825 |
| fingerprints from those sums, tallies and probes | 802 | 752 | 551 |
| copies and their sums | 832 | 2,474 | 697 |
| looking for subsumed steps | 518 | 567 | 216 |

The rest is in some forty functions of the puller, the backlog and the marks, none over 300. The protocol's own steps are a fifth. A thread runs about 1.6 instructions a cycle.

## What each change gains

| change | `stripes-flush` | `duplex-credits` | `rsocket-credits` | `mpsc-tickets` | others |
|---|---|---|---|---|---|
| Copy and sum by vectors (33aed5f2). g++ 12 made a loop over words of `std::ranges::copy`. | 1.02 | 1.03 | 1.05 | 1.03 | 1.00, 1.02 |
| A fork's outcome lies in its slot (a4ed6d28): one load in place of three | 1.02 | 1.00 | 1.01 | 1.00 | 1.00, 1.00 |
| Prefetches are spread among the probes, in rounds of 256 (28c74dd5) | 1.02 | 1.00 | 1.02 | 1.00 | 1.01, 1.00 |
| Blanking works out a thread's indices side by side, and passes over spent budgets (2b4ce524) | 1.03 | 1.01 | | 1.02 | |
| Siblings are compared only where an outline repeats (24a718ec) | 1.00 | 1.01 | | 1.02 | |

The first four together, with the rules for dear states that came meanwhile, gave 1.00 to 1.11 on nine protocols, with a median of 1.03. The last two changes left the successors, coverage and counted work of 100,000 states as they were, on six protocols or more.

**My wrong guess was that it waits for memory.** `perf` put two fifths of the tape's time on the loads of a fork, and half of the probes' on their buckets. Removing those waits gained 0 to 2%.
My inference is that a core whose other thread is busy has no idle time to win back, so that only fewer instructions help. The cluster's machines are as busy.

## States as ids of components

I counted what that design would have to keep (103a6413, removed by de48f3da), and did not build it. These are shares of the first million states of a proof without marks.

| | values of the largest component | new keys, for each thread's pull | ns a look-up |
|---|---|---|---|
| `stripes-flush` | 0.6% | 56, 64% | 115 |
| `duplex-credits` | 0.9% | 71, 63% | 237 |
| `rsocket-credits` | 0.8% | 63, 17% | 218 |
| `mpsc-tickets` | 0.1% | 57, 57, 69% | 103 |
| `shared-inbox` | 0.5% | 42, 42, 93% | 76 |
| `faa-revoke` | 0.3% | 49, 32, 53% | 215 |
| `srd-reorder` | 18% | 97, 100% | 189 |

The parts are tiny, as was thought. But in a ring a pull reads both directions and the memory, so I took its key to be all but the other threads. A table of pulls would then miss half of the time, and its look-up costs a third of a pull.
A key of only the parts that one pull really read would be smaller, and was not counted.

A table for each small step would hit. But such a step takes only about 250 instructions now, and each worker would fill its own tables. What ids would save is the width: copies, hashing, encoding and the scans of blanking, which are a third of a state. That needs a new layout, kernel and backlog.

## Not built

| idea | why not |
|---|---|
| Fingerprints and encodings from the parent | Finding the words that differ reads the whole state, as hashing does. Hashing takes 3 to 6% with AVX-512. |
| Huge pages | The tables have them already. |
| Drop duplicates before they are encoded | Only new states, and those for other members, are encoded now. |
| Blank only what the step changed | Each step of a ring changes a queue or the row that it is blanked by. I estimate 4%, and counts would change where blanking twice differs from once. |
| Take events in place | A fork that is recorded later may need any state of the path. I estimate 10% on states over 1 KB, and 3% on the others. |

## What stands in the way

Nothing that is left has over a tenth of the instructions, but for blanking, which is itself some thirty rules. A large gain needs fewer successors, since two in three are known already, or narrower states.

## Levels that skip rests

They are still [not built](short-walks.md#levels-that-skip-rests-read-and-not-built). The last level needs a second round in every member, with its own recovery, and the argument does not cover busy states.
Repeating the whole search with only that level judged needs no such round, but pays only where judging is over half of the time. Shorter traces were 2.1% of the last whole night.
