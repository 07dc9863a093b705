# Recovery when losses come faster than levels

This follows [failure-domains.md](failure-domains.md).

## The problem

In [the last campaign](closing-check.md#the-last-campaign), `lanes LANES=11 STATES=5` recovered 16 times without passing depth 19, and two crashes in five took over 5 s. I had none of its logs, and seed 9 held when it ran alone on five cores.
So I made that variant the only wide job, and ran seed 12 on three crowded cores. One job then recovered 11 times without a new depth, and its log showed a cycle:

1. The group goes back to level 25, loads it, and copies it to new keepers while it searches level 26.
2. Meanwhile a worker has returned or begun to drain, so the group pauses at 26. A pause took no checkpoint, nor could one follow another at the next level.
3. The plan moves 300 to 400 of 512 partitions, where a third would do. It goes by speeds that were measured in one level, with members paused.
4. The next loss comes within those 5 s.

## What changed

A group that expects a loss within 30 s is *harried*.

| change | why |
|---|---|
| A harried group finishes a checkpoint that is due before it pauses. | Step 2. A calm group would stand still for a checkpoint that it will hardly need. |
| A checkpoint may follow the last at the next level. | Step 2. |
| A harried group takes all but slow members to be equally fast, and moves for speed only if it wastes half its time. | Step 3. A partition that moves must also be written whole, and copied twice. |
| A harried group prices a checkpoint without its new fingerprints. | It will write those once whenever it saves. Counting them made it wait about twice as long. |
| The scheduler tells a job its own rate of losses, from its note. | A new scheduler and a wiped group both took the fleet for calm, and the job went to level 0 once more. |
| A job that is being set aside moves nothing for speed, and releases nobody unless its checkpoint was written. | One went from level 16 to 0: its only member's disk was full, and the logs that it had loaded from were deleted. |

I found each in a log. Only the price was timed by itself.

## The campaign

Each run had 167 faults, three at once, and the campaign of 066c9e1f. The machine's 32 cores had a load of 25 to 130, and it was highest in the last two runs, which also shared their cores with others.
**Every promise held in all five, before the change too, so these runs do not show that the failure is gone, or that recovery is quicker.**

| program | seed | most recoveries without a new depth | crashes that took over 5 s |
|---|---|---|---|
| 066c9e1f | 9 | 6 in its first 141 faults | 57 of 146 |
| 066c9e1f | 12, with only that wide job | 11 | 47 of 87 |
| a draft of the change | the same | 12 | 51 of 84 |
| the change | 9 | 10 | 55 of 114 |
| the change | 12 | 11 | 44 of 83 |

The worst jobs of the last three runs had all been sent to level 0, and were climbing back. I sorted the slow recoveries of the first run and the last two by the first cause that fits:

| cause | before | after |
|---|---|---|
| The job went on within 3.5 s of the loss, but the clock starts with the fault, which in a crash loop is several kills earlier. | 15 | 7 |
| It mostly waited for workers, of which six serve about nine jobs. | 19 | 32 |
| A coordinator was being harmed too. | 20 | 53 |
| Others. | 3 | 7 |

## A fleet's faults on a local cluster

Nine workers in three domains shared three to five crowded cores; the last two rows had two workers. Lost workers lost their folders, and were replaced under new names. Each figure is one run.

| fault | target | measured |
|---|---|---|
| A rack of 3, after 75 s by levels | 30 s of a long job's work, 2 minutes of any | level 30 to 29; caught up in 15 s |
| Two workers, 25 s later | the same | no closed level lost |
| A machine with 8 of the 9, after 75 s | the same | level 31 to 0, as the search did not yet count as long; caught up in 31 s |
| A rack, after 30 s | the same | level 31 to 0; caught up in 28 s |
| Two workers of a proof by stretches | the same | caught up in 2 s |
| A kill every 3 s, proof by stretches of 2.7e7 states | 1.5 times calm | 24.3 s for 23.1, and 20.4 for 17.6, with one digest |
| A kill every 3 s, by levels | 1.5 times calm | **missed**; see below |
| One coordinator away, and one or both of the others restart | 20 s | 0.9 to 4.9 s in 24 restarts of the campaigns, with no operator |
| A job too large, after a worker was replaced | as with no fault | `incomplete` in 56 s; 47 s with no fault |
| A lone worker's searching thread is held | 15 s | 10.7 s |

The jobs of the first five rows were not run to their end.

By levels, `lanes.ring` with 4.5e7 states ran calm, then under the fleet's first kills, and then once more under kills. Every run gave the exact count. These are the three times in seconds, taken in turn at a load of 20 to 50:

| program | | | |
|---|---|---|---|
| 066c9e1f | 7.6, 20.2, 10.7 | 8.7, 22.5, 26.5 | 23.5, 33.6, 18.0 |
| 9433d00d | 18.3, 40.5, 31.2 | 6.5, 16.8, 9.3 | 7.4, 21.4, 13.5 |
| the same with the old price | 10.8, 17.8, 19.8 | 8.0, 16.5, 23.4 | 7.8, 19.9, 47.2 |

So the first job takes 2.2 to 2.9 times its calm run, and the next 1.4 to 1.8. At a load near 100, the first took 2.7, 2.6 and 2.7 times before the change and 2.5, 3.0 and 3.1 after it, and the next 1.9 before and 2.6 after.
The noise is larger than any difference. In the one log that I added up, the first three losses cost a third of the job's time, since a calm fleet has no checkpoint to go back to.

## Wrong guesses

- **Beginning a checkpoint in the round that ended the last** hung about one simulated night in 250. A keeper that was still in that round took the new offer for part of the old checkpoint, and then forgot it.
- **A wider tolerance for harried plans** left a newcomer with 104 of 512 partitions in a group of three. Equal speeds already stop needless moves.
- **The scheduler needed a rule for proofs that waste workers.** It does not: once the dealer lowers its useful members, the rule for groups over their share cuts the group. In `night_model` on 1,000 workers, with one proof in eight
  needing 3,000 s on any group, the mean verdict comes at 571 s with no cap and at 542 s with a cap of a quarter over the busy members. Releasing at once whatever is a quarter over the cap gave 532 s,
  but took a night of ordinary proofs from 713 to 715 s. Releasing whatever is a quarter over the *target*, to any proof that is short, took it to 743 s, with 22 times the changes of group. All are projections.

## What remains

- A fault that spoils every disk of a group sends it to level 0, and the campaign has four such kinds. A job that needs longer than the gap between them cannot pass its record, whatever it saves.
- A rack that is lost counts as many losses, so large groups stay harried for minutes afterwards.
- A checkpoint is priced by constants. On starved cores it costs several times that, so a harried group may take too many. It should use the time that its last one took.
- Creating files takes 9% of the processor under steady losses, since a checkpoint has two for each partition and copy.
