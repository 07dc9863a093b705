# A job that only just fitted can lose its violation to a fault in the walk back

State: partly fixed; the rest: tried and failed

**Found by** a fixer of the scheduler (a model), in seed 9015590 of the simulator. It has not been shown on real processes.

**How it shows.** A job finds its violation on all the room that it may have, and a fault strikes before it has walked back. It has to search again, and this time runs out of room in both its tries.
It ends `incomplete`, as too large, with the violation's kind and depth in its reason but no trace. So a fault has changed a verdict, though never to a wrong `safe`.

**Cause.** At the very edge of its room, a search fits or not by chance: members' shares depend on timing, and a group that starts again has other partitions. In that night, 12 workers of 6,661 bytes reached level 37 with 16 partitions, but only 23 with 96 and 30 with 12.
Besides, only the members' memory has the violating state until the next checkpoint. A second try has new members, as has a power cut, so the whole search must fit again and not just its part up to a waypoint.

**How often.** The simulator was patched so that every night had one broken variant, a cramped fleet, and up to five faults aimed at the walk. Of 6,000 such nights 10 failed so, and 11 did before [blocks were made smaller](jobs-new-large-blocks-waste-small-budget.md).

**What was tried.** The second try kept its members if they knew of a violation, and started again with the partitions that had fitted. Then 15 of the 6,000 failed, so that was taken out. In the six that were read, the members had lost the violation to a fault, or the same levels did not fit a second time.

**What the failures showed.** `simulate_nights --walks` now draws such nights: 60 to 130% of the memory that the job takes on one worker, no overflow, and one to five faults in the walk. 19 of 8,000 failed. Their logs had four causes.

1. A search that started again took the usual number of partitions for its group, and not the number that had fitted.
2. A job had two tries, though it fits at the edge only by chance.
3. Tables that double while memory is plentiful never shrink, so the peak holds room that nothing needs.
4. A revoked worker is not awaited, so the job was too large for the rest before that machine came back under a new id.

**Fix.** The group that finds a violation records its size and partitions, and the job's note keeps them. On as many members the job then gets 16 more tries. Every second one starts with those partitions, and each keeps its tables full from the start.
With fewer workers in service it waits. The trace is still the one that `check` gives.

The three nights that were then read had fitted their last level by luck, and lost every copy of the violating state. So the note also keeps the ledger and the walk so far, and each new leader learns them.
A new group then searches only up to the next waypoint.

| step | nights that failed |
|---|---|
| before | 19 of 8,000 |
| the partitions that fitted, and 16 tries | 3 of 8,000 |
| and full tables | 6 of 16,000: four by revoking, one whose partitions a new leader did not know, and one that spent its tries on too few workers |
| and the fit in the members' history, the tries only on as many members, and the wait | 3 of 40,000 |
| and other numbers of partitions in every second try | 2 of 40,000, which is too few to show a gain |
| and the walk in the note | 0 of 60,000, from seed 100,001. At the old rate, one such run in 20 has none. |

**Wrong guesses.** The wait first went by the most workers on which the job had run out of room. That counts shortages from before the violation was found, and 14 of 16,000 failed.

**What was not built.** A checkpoint before the walk: a job that barely fits has filled its disks too, so it has no room for one.
A search that drops a share of its states: it can miss a violation that one history leads to, and would give another trace.

**What is left.** The search up to that waypoint must fit again. A ring's peak is often long before its end, and nothing proves that one of 16 tries fits. A ledger of over 1,024 levels is not noted.
A job whose fleet stays smaller than the one it fitted ends `incomplete` after 48 hours. Either result names the violation's kind and depth.
Before it ends so, it now tries [a leap](050-62-reboot-in-the-walk-back.md), which needs no waypoint but can miss. That entry has the expected failure.

**Why that stays.** States have no parent pointers, so once a fault has destroyed every copy of a waypoint, only a search can make it again, and only a guess can do without it. Each case above is a fleet that could not hold that search, in 17 tries or for 48 hours.
Shipping the kind and depth as a `violation` would give a verdict that nobody has replayed. A path for each state would cost every search memory, so that the same jobs would not fit in the first place.
A note holds 1 MiB, which is too little for waypoints. So the job ends `incomplete`, which no report passes.

**Cost.** During a walk, up to about 50 KB in each report of the leader, in each assignment and in the note. A job that never fits again now searches up to 17 times, where it searched twice.

**Test.** `Simulator.AJobThatBarelyFitsShipsItsViolationWhateverStrikesTheWalk`, `Tracing.ANotedWalk*`, the scheduler's `Room.*`, and the planted bug `fit-forgotten`.
