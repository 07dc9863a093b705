# Traces from waypoints

0.1.0 found the levels of a trace by searching again ([traces-without-parents.md](traces-without-parents.md)). That cost 1.15 to 1.6
searches, needed more memory than the search, and kept the levels it found in memory only. One job spent 24 minutes and 35
recoveries on its walk. The aim was a quarter of a search, with the same bytes for any group and any faults.

One fact opens the choice: the violation's level is known, so *any* run that reaches it in that many steps is a shortest trace. The
run can be guessed, as long as the guessing depends on the variant alone.

## What was tried

First a throwaway program saved every level of a search and replayed each way of walking on it, on one core. Its walk, over its search:

| kept | bytes a state | credit-ring, 1.1e7 | cursor-rewind, 2.9e7 | rendezvous, 3.1e7 | nccl, 7.9e6 | nccl, 9.1e6 |
|---|---|---|---|---|---|---|
| every 8th level | 2 to 9 | | 1.0% | | 0.2% | 0.6% |
| every 16th level | 1 to 5 | 4.6% | 0.4% | 0.5% | 6.5% | 1.7% |
| 1 state in 64 of each level | about 0.5 | 2.8% | 0.2% | 0.3% | 22% | 1.6% |
| 2 x sqrt(width) states of each | about 0.2 | 2.4% | 0.4% | 0.1% | 18%, or no hop | 51%, or no hop |

**Every level on disk** takes 14 to 71 bytes a state on these, and more as rings grow. With the stride set to 1, four local workers
used 10 to 36% more processor time than with no waypoints (means of three runs, four variants), against 5 to 11% with 8. Safe jobs pay
that too, so the design lost before any walk, and summaries to skip blocks were not built. It survives as the exact walk.

**A sample of every level** (125aa42) was built and landed first. A state is kept if its fingerprint is small, and a beam search starts
from the samples of the last few levels. On the first four variants that I tried it was as quick as waypoints with a tenth of the
bytes, and I hoped to keep the sample in the ledger. I had assumed that a state has many ancestors a few levels back, since steps commute.

That is false where it matters. A first bug lies at the edge of the state space. In nccl's hang the ancestors number 3 to 32 on each
of the last 30 levels, which hold 110,000 to 330,000 states, and on some earlier levels there is one. A sample misses them, so the beam
must run 15 to 25 steps, and that far from the target the best ancestor ranks in the thousands by distance. Two nccl variants needed the
widest beam, and took a third of their run. On 32 projected members the walk took 1.1 searches on credit-ring and 1.2 on
standby-replay; part of that was every member sending its nearest states to every other.

Over a dozen other distances did not save it. Weights learnt from how often a bit flips, or raised after each failed try, gained up to 8
times on some variants and lost on others, and all but one still found no hop on one nccl variant or the other.

**Every 8th level** (bf54c66) always has an ancestor at most 8 steps back; in that hang, the best one 8 levels before it ranks 20th. Over about 100 buggy variants
of the examples no beam was wider than 2,048, and none on nccl with 2.5e8 states. A stride of 16 would halve the cost to safe jobs, but
already needed a beam of 16,384 at 7.9e6 states.

## What else changed the numbers

- Members first merge only the distances of their nearest states, and then send just those within the group's cut-off.
- The beam runs on the leader alone, so a deep search on many members is the worst case: 36% on credit-ring with 1.0e8 states on
  32 projected members. Counting differing bytes instead of bits cut the sum of its beams' widths from 25,122 to 6,894 at 2.8e7 states,
  since a counter that is one off can differ in many bits. With that and widening by 4 instead of 8, the 5.7e7 form went from 25% to 19%.
- There is no second search to maintain. An epoch with a known violation is planned like any other, and a waypoint that is missing,
  for whatever reason, is found out by counting its states against the ledger.

## What is still weak

A run that defeats the distance, such as one of 260,000 that are scrambled at the last step, costs a second search, and more if the disk
holds few levels. A search one state wide pays about as much for its walk as for itself, though both take under 0.1 s at depth 20,000.

## Pulled steps, and a guide that learns

With [pulled steps](../docs/design/reductions.md#pulled-steps), eight steps change 10 to 30 bytes, and the distance in bytes stopped working. On real machines
two of the nights' violations turned exact and searched twice. faa-revoke shows it at 2.3e6 states: from a waypoint of only 44,868
states, a beam of 144,631 began with all of them and still lost the run. So the guide was at fault, and not the choice of starts.

Counting bytes takes a state that can never mend its one wrong byte for a near one, and it likes a state that already
has the target's values, although with eight steps to go it should be behind. So after a failed try, every member now takes the same random runs from that try's
nearest starts, and treats each byte as a Markov chain. The distance is the logarithm of the chance that all bytes arrive in exactly the steps
that are left. Unlike the weights above, it knows values, their direction and the time. It needs nothing from the compiler.

The walk over the search, in processor time on one thread of a busy machine, and the widest beam that a hop needed. Each is one run. The sizes are
those of the nights' `middling.json`, but for faa-revoke's SLOTS=8 MESSAGES=16.

| variant | states | bytes only | widest | learning | widest |
|---|---|---|---|---|---|
| faa-revoke | 2.3e6 | 177%, exact | none found | 1% | 748 |
| cursor-rewind | 1.3e6 | 11% | 17,152 | 2% | 1,344 |
| standby-replay | 7.8e5 | 5% | 9,728 | 2% | 608 |
| nccl-port-failover | 5.2e6 | 4% | 6,272 | 4% | 4,672 |
| credit-ring | 6.3e5 | 3% | 256 | 6% | 256 |
| mpsc-tickets | 2.1e5 | 2% | 256 | 4% | 1,024 |

The other five violations walk in 0.1 s or less either way. At the nights' own sizes, faa-revoke's walk took 0.7% with beams of at most 1,024, and
standby-replay's 2% with at most 4,096. Learning costs some milliseconds a try, which shows on credit-ring's many short hops, and it does not help nccl much.

Shorter hops, a filter by progress and a complete search of one hop were not built. The first taxes safe jobs, and the guide learns the
second by itself. The exact walk remains for a run that nothing near it resembles.

## Deep searches

On 32 small machines credit-ring's bug at depth 974 searched six times. Its states take 176 bytes, so waypoints took 22 a state, and a crowded
log dropped all but the last few, although they were the smaller part of it. Each repeat gained only those hops. They no longer give way to the log.

They were also most of what that job copied and moved, so the stride is now 16 from level 256 and 32 from level 512 (8bf7a0a). I chose depth over
the size of a state because nccl has large states and needs the short stride. At strides of up to 32, two deep credit-ring bugs needed beams of
at most 256 and 80. A hop that fails at a long stride falls back to 8 before the walk turns exact, at the cost of a search.
