# Rests in the cube of the window

## The problem

One held-out chain of replicas took 42% of the night, at 10 to 27 µs a state early in its proof and 330 to 450 late. It may not be profiled, so we wrote five chains and rings of our own.
Those whose confirmations went back on reliable queue pairs cost 5 to 15 µs at any window. Those whose confirmations **shared a queue pair with the data** cost up to 3,000, nearly all in rests.

A time-out cuts its end's n acknowledgements and the m packets that come to it, and then any start of its own packets can still arrive. So a state could have thousands of starts, and 9% passed their budget.
A proof skips a time-out that a thread heeds, and every thread here polled every end. We printed where the threads stood in the dear states. They were all in the middle of a guard, as in `has_room(q) && tail > taken`, or at the last step of an arm.
In each round of a loop that raises no counter, one step lowers the rank. Places ranked by their order in the text, so that was the last step, where no other arm can heed anything.

**This was at most part of the held-out chain's cause.** In one run of the eighth with these changes, its first 6e7 states took 35 µs each, and those past 1e8 took 500 to 700, as before.

## What each change gains

Counted work of a state, in thousands, over 6,000 states from level 100 or 120 of a narrow search. The sample keeps as many states with their fault left as without, so it overstates a whole job's cost. All rings have 26 slots, a window of 13 and a depth of 256.
Each row has only that change, but for those with a plus.

| | three event loops | the same, fewer signals | a consumer that polls only when full | the same, with separate credits |
|---|---|---|---|---|
| before | 4,102 | 3,340 | 46 | not ended in 40 s |
| places that fall back to a wait rank just below it | 108 | 67 | 9.0 | 45 |
| a heeded peer's packets are accepted before a time-out | 3,038 | 3,339 | 16 | |
| no rests if an event is awaited | 3,440 | 3,191 | 10 | |
| a thread that has a completion to poll heeds | 4,395 | 5,868 | 46 | |
| a walk takes a guard whole | 4,118 | 3,454 | 46 | |
| + all but awaited events | 108 | 66 | 9.0 | 14 |
| + all | 109 | 91 | 9.0 | 9.1 |

In time, the first column went from 1,870 µs to 80. Samples differ from row to row, since a state that passes its budget has other successors.
Whole jobs at small sizes gain less, with equal states and transitions: the first with 6 slots went from 26 s to 13, and the last with 10 slots from 39 to 31, in single runs that include [quick code](quick-code.md).
Looking for an awaited event cost more than it saved in the second column, so it is now done only where some time-out is unheeded or some packets can vanish.

**The change that needs no argument gained most.** Any order of a thread's places is a sound rank. We built the argued rules first, on the guess that threads which wait were the cause, and they barely moved the first two columns.
They stay for the last column, in which an end really is unheeded. The rule for ready completions (a25a0a79) changed no count beside the others, and was taken out. Whole guards gain nothing here either, and stay: without them, a thread whose guard fails at its second step takes every turn of a walk.

`--standoffs` makes variants for these rules. Of six planted bugs, five showed in 1 to 13 of 400 seeds. The sixth, accepting an unheeded peer's packets first, did not: that peer's own time-out nearly always gives the same hang. A [litmus file](../tests/litmus/crossing-writes-are-both-lost.ring) catches it.

## Tries that cannot succeed

Counting the events that each pull tried showed another waste. A choice leaves an event out, and each later one that needs it was still tried, through all its other needs and their choices. A load of a tail behind 46 atomics tried 573 events, and now tries 4.
That took 0.7% of `fetch-add-tail`'s loads past their budget, and now none. In `faa-revoke` with a window of 8 the states over budget went from 8.5% to 1.9%, and a state from 69,000 of work to 51,000. Other jobs keep their successors exactly.

## What is left

| where | µs a state | why |
|---|---|---|
| Two-way links, while a fault is left | 50 to 110, and 300 to 400 in a search that seeks dear states | The poll that finds an error has n times m real successors, up to 260 on average there. No part of their cost is over 13%. |
| `atomics = any`, window 8 or more | 130 | Later words can be placed while an update waits, and adds of different amounts have several orders. These histories are real. |
| States that are done | as before | They keep every rest, even with no `final`, since failing events and faults are met there. |
| Levels, with long queues | 290 for `duplex-credits` at depth 256, where its proof takes 73 | They keep every rest. [Skipping them](short-walks.md#levels-that-skip-rests-read-and-not-built) needs a second round over the last level. We weighed a second search in its place, which would gain 2 times here and lose on ordinary jobs. |


**The next suspect is those successors.** A narrow search by hashes never met the dearest states, and one that follows the dearest parents did. On an end that is polled only when full, n grows with the messages and not with the window, which fits a cost that comes late and only at a stated depth.
For a whole job to cost 500 µs a state, nearly all of them must be repeats. Three ways are untried:

- A time-out need not conflict with acknowledgements whose only effect is a counter that the error's arm overwrites. That takes away n, and needs an argument beside that of deferred polls.
- A state could stand for "any start of these packets was accepted" until a thread can tell. That takes away m, and changes both engines.
- Subsumed steps look back only 32 successors, and not at all past 256 KiB of them. The one that subsumes lies m back.

States as ids of components were not tried either, and the ordinary state is no cheaper.
