# Fair cycles on native code

## The problem

An endless failover ring (two paths, one link failure, one I/O in flight) is proved in 28,037 pulled states. With its one goal made fair it had no verdict:
the search for cycles took literal steps on the reference checker, at about 27,000 states a second and 500 bytes each, showed no progress, and at a time limit blamed a thread's position.
All times here are single runs on one core of a busy machine.

## What I measured before I built

| steps of that ring | states | time |
|---|---|---|
| pulled | 28,037 | 1 s |
| small, native | 19,548,706 | 84 s |
| small, with no eager step of a thread | the same | 80 s |

My first plan was only the old search on native code. The table ended that: it would have met no target, since the fabric's own orders are 700 times the states. So there are two searches.
On a model of a library's port failover, eager steps of threads gain 2.9 times (149,084 against 429,380 states). I gave that up, since with one step of one thread in each arc the argument is short and needs no record of eager steps.

## The proof by moves

I had taken it as settled that pulled steps lose fair cycles. They do lose *fairness*: a stored state does not show whether a thread could have been blocked. But they keep each thread's moves.
If no cycle with a move lacks the goal, a starving run has a last move, and then it is a hang, which the job has ruled out. That needs no duty at all.

| variant | 0.6.0 | now | decided by |
|---|---|---|---|
| the ring | no verdict | 28,037 states, 2 s for the whole job | moves |
| the same with two I/Os in flight | | 9,896,101 states, 63 s | moves |
| the ring beside a thread that spins | | 19,554,062 states, 50 s | duties |
| port failover, one message, with `fair finish` | could not be asked | 4,048 states, 3 s | moves |
| the same, three messages | | 16,581 states, 3 s | moves |
| one message, a fair goal and an idle service that spins | no verdict in 2.8 GiB | 466,009 states, 5 s | duties |

Each step notes in the state itself whether it moved and which goals it served, and the search clears those bits before it hashes. So the puller and its tape needed no change.
At first only steps of threads counted as moves, which assumed that the fabric cannot loop. A reader asked whether that holds for each rule. Now any step but a failing try is a move, so nothing rests on it.

## Duties on small steps

The labels may only err towards fairness, and the reference checker confirms each cycle. So the native duties could be coarser: one for all that an end sends.
The hard part was the early steps of the fabric beside a queue that two threads use, where the reference checker takes literal steps. Counting each wait there as a two-way test reuses the plan's own rules, and needs no new code in either engine.

A native cycle leaves out the tries that change nothing, so it does not replay as it is. I had meant to splice them in. It was simpler to let the reference checker search the few states along the cycle.

## Memory

| design | bytes a state | why not |
|---|---|---|
| keep all arcs | about 75, counted | |
| depth first, with no arcs | 16, counted | No batches, long cycles, and a large strongly connected set needs its states on the stack. Not built. |
| regions | about 20 in memory, measured on the ring with a spinning thread | |

A region's arcs are dropped once it is judged, and fingerprints are the shard's tables, with their overflow. With `--memory 512M` and a disk, that ring's 19.6 million states fit. 0.6.0 ran out there after 29 s, which its rate puts at 800,000 states. With 256M the search ends at 7.6 million.
That was about 25 times the states in the same memory, against a target of 100. The largest region stood in the way: its index and arcs stay in memory. Each goal is a pass of its own.

### By depth

So a search whose region outgrows the memory begins again, depth first, and keeps the arcs only of the strongly connected sets that are still open. It is not the first choice: it has no batches, and it judges a set only once that is complete.

| the ring with a spinning thread, `--memory 256M` and a disk | states | time |
|---|---|---|
| 0.6.0, with a thread that also counts to three | no room between 200,000 and 300,000 | 18 s |
| regions alone | no room at 7.6 million | |
| by depth | all 19.6 million | 139 s |
| by depth, with the thread that counts | all, over 58 million | 486 s |

That is at least 190 times the states, and the last search did not run out. It makes 140,000 states a second there, where regions make 300,000 to 450,000. I tuned on this ring, whose sets are small. One large set takes more memory by depth than as a region.

The first try never came to the second search. The child's budget left 64 MiB for its code, and its parent stopped it before it had used that budget up. I blamed the store's cached pages and released them, which changed nothing. It now leaves 96 MiB.

`compare_cycles --native` runs both ways. On 1,800 seeds, 1,245 were small enough, and none disagreed. Those begin by depth, so they could not show what a second reader (a model) did: the second search had the first's steps, with the successors that a lack of room had left there.

## Checks

`compare_cycles --native` holds both searches against the reference checker with no reduction. Its variants contend for queues, locks and leases, or are those of 21 other generators made endless.
Of 15,600 seeds, 10,780 were small enough: 4,110 starve, the proof by moves settled 3,349, and none disagreed. Each trace was replayed. In 109 (1%) a native cycle was not fair in literal steps, and the reference checker had to search it all.
The four that I read had an `any` before an `assume` beside a lease, `quiet()` in an arm for the lease, or a hang. A first run had 13%, nearly all from variants whose first step was a violation.
A second reader's own 3,308 variants agreed too.

I planted six bugs by hand, and gave each 130 s of seeds from 1. Seeds 3, 616, 972 and 2,080 caught four. No seed needed a changed word to pay for old values, so that has a variant of its own now.
Nor did any need a reset to do its ends' duties, and I could not write one that does. The rule stays, since it only errs towards fairness. A second try suggests why: whatever a reset leaves has a step that only discards it, so a cycle that needs the rule has a twin that takes that step. That is no proof.
So the random variants say little of `arm` and of endless resets.

## Left

- A thread that spins beside a ring costs small steps. If the moves of a cycle only read, the fabric comes to rest in it, so only the quiet successors of its states would need duties. Not argued to the end.
- The proof by moves makes quiet successors that it does not use. Leaving them out made the search for logs 20 times faster.
- One core. A region's batches could be expanded by several threads.
- A worker, which reports its states as it goes (2b8e5982), lends it half of its free disk, but only at the second try, once half of the memory has proved too little. A worker of 256M then proves the ring with a spinning thread in 120 s. Its first budget, three quarters of the worker's memory, had the same fault as `check`'s.
