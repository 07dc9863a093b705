# Giving a long proof the whole fleet

The search by stretches moves nothing when its group changes, but the scheduler's rules all assumed a move. And once a group could have
hundreds of members, three costs that grow with it mattered: compiling, assignments and plans. All figures are single runs of a build at `-O1`.

## Growth

The dealer says how many members it can use and how much work is ahead. Shares already went by work ahead, so only the timing changed: a
trial ends as soon as the dealer sees four seconds of work, and newcomers join at once. The first version had them compile as recruits and
trickle in, which made 14 changes of group on the way to 30 members. With shared code that rule was deleted, and there are 3.

When a proof ends, the group is cut to its need. An alarm leads to levels, which were slower on 96 machines than on 32.

## Compiling once

`faa-revoke`, 3 slots, 600 messages, on 32 workers that share four cores:

| | children's processor time | from submission to verdict | `check` on the same cores |
|---|---|---|---|
| each member compiles | 37.1 s | 29.8 s | 25.6 s |
| one compiles | 1.3 s | 13.4 s | 14.1 s |

The search itself got faster between the two rows, so only the first column, and each row's ratio, show this change.

| option | why not |
|---|---|
| Through the coordinator | It would send every copy, and would hold machine code. |
| All from the leader | The dealer would send up to 1,000 copies. A tree of eight has four levels. |
| A cache on each worker, across jobs | A revoked worker's code could then decide a job that does not name it. |

The same danger has a small form within one job: a member fetches code, its source dies, and it goes on alone before the note with both names
is saved. So a job that has shared code waits for that note even with one member.

The price is that whoever holds `worker.key` can now run any code on a worker, where before they could only falsify verdicts.

## 5,000 workers

`night_model` runs the real scheduler over modelled workers. Its proofs lose nothing to seeds or tails, so the efficiency is the scheduler's alone.

| night | workers | seconds | efficiency | scheduler's share of a core | longest turn |
|---|---|---|---|---|---|
| 300 proofs | 1,000 | 715 | 98% | 0.5% | 0.09 s |
| 300 proofs | 5,000 | 169 | 83% | 5.2% | 0.43 s |
| the same, after the changes below | 5,000 | 167 | 84% | 2.2% | 0.04 s |
| 3,000 proofs of a tenth the size, after them | 5,000 | 189 | 73% | 8.2% | 0.25 s |

The guess was that plans must read only what has changed. The profile showed sorts that recomputed their keys, and scans for jobs that wanted
nothing. With those gone, and a gap between plans that grows with the fleet, a plan that reads everything is cheap enough, and has no cache to go stale.

- An assignment to 1,000 members listed every peer to each. A link now carries the difference from its last large group: under 100 bytes for one member replaced.
- The roster stays one record, which keeps its format. It is written at most once in 2 ms a worker, unless a drain waits for it.
- A level's work is the smaller of its time on the clock and on the processor, so a crowded machine should no longer make a group grow. Its gain was not measured.
- Beats are spread over their second, but are as many as before. The start gate counts a worker as in reach for 3 s after its answer to one,
  so rarer beats need a change there first. Three messages a worker each second remain, which may fill a small machine's core near 2,000 workers.

## The simulator

Its first 3,500 nights of proofs gave no wrong answer. Two met a race: a member replaced its checkpoint by a later one while it was loading it, and
called it unreadable. That cost a false recovery and no work. It now waits for the dealer, which starts again from the later one anyway.
