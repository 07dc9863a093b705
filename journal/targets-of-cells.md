# The targets of cells

Measured on 16 machines of 8 workers, from submission to verdict, with no induction. Each figure is one run, and runs differ by about 4%. All digests were equal, and equal to those of 0.6.0. Cells were tuned on both protocols in earlier work, at other sizes, so **the targets' "not tuned on" is not met**.

- *Wide* is `rsocket-credits` with `HALF=3 RQ=10 SQ=10 BYTES=60`: 3.0e9 states.
- *Long* is `stripes-flush` with 9 slots and 162 messages: 2.4e9 states.

| target | wide | long | |
|---|---|---|---|
| 70% of a thread | 63% (91 s), and 60% (95 s) | 52% (79 s, twice) | missed |
| 2.5 times 0.6.0 | 2.2 and 2.1 (197 s) | 1.6 (127 s) | missed |
| at most 40 bytes sent a state | 20 | 13 | met |
| a machine lost in silence: 1.1, plus the time to notice | 1.09 without the 8 s to notice, and 1.18 with | 0.98 | met |
| a kill every 10 s: 1.3 | 1.03 | 1.00 | met |
| four workers ten times slower: 1.3 | 1.24, and 1.03 once the scheduler kept them out | 1.09 | met |
| 5e10 states on 1,000 workers, with a machine lost: it ends, at 55% | | It ended: 5.18e10 states in 242 s, at 42% | missed on speed |

The first figure of a pair is on f3550876, and the second on 3bc4ecbc. The wide job's kills and lost machine ran on the first, and the long job's faults on the second.

The last row is `stripes-flush` with 12 slots and 228 messages, on 89c53e75, with a machine of 8 cut off halfway. No other engine has searched it. Its count is what those of 24 and 36 messages give when extended in a line. A thread's speed is the mean of bounded runs on 16 of those machines, which ranged from 2.8e5 to 7.2e5 states a second. It sent 17 bytes a state.

## What stands in the way

The wide job's time, over all workers:

| | share | why |
|---|---|---|
| searching | 68% | A state takes 2.65 µs of that, against 2.44 on one thread. |
| moving | 7.2% | Splits and gifts file states again. Gifts alone move a tenth of them. |
| idle | 7.0% | The job's first 6 s run on one worker. The long job's took 18 s, and later 13. |
| exchanging, and the host's network | 10.0% | 43% as many states are sent as are found, under TLS. |
| waiting | 4.2% | One lap's end stands for about 2.5 s. |
| saving | 2.4% | Each of two checkpoints stops each member for one to three seconds. |

With no lead-in the wide job would have 67%, and the long one about 67% too. So 70% needs a start on many workers, which is the plan's and the scheduler's, and a few points more. A profile of four members has no one place for those: no function of cells has over 4%. Fewer splits need a survey that foresees the real states better than a beam does.

On 1,000 workers, searching was 62%, waiting 9.8%, exchanging and the host's network 12.0%, idle 5.8% and moving 5.1%. So of the 58 points that are lost, 38 are outside the search, and the rest are states that take longer than on one thread.

## A lap's end that stood for 30 s

**It is not mended.** This section has the first guess, and [the next](#what-the-log-then-showed) the cause.

That was on 600 members, and [its logs](a-lap-on-a-full-disk.md#next) did not say why. The machines' counters and the leader's own times show this much:

- The line had moved, so the audit had passed. The leader spent under a second on the next survey. So about 24 s went to making and copying pieces.
- Machines were busy for the first 6 s of that, and nearly all idle for the rest. So a few members held up the others.
- It is not the protocol. In `group_bench`, with 5e6 states, a lap's end takes about 0.5 s on 64 members, 0.5 s on 200, and 1 s on 600. I had expected work that is quadratic in members, and found none that matters.

Each run of a piece went as a message of its own. That lap had ended early, so its pieces had cells that were already expanded, whose runs have 65 states on average. A piece of 3e6 such states is 46,000 messages to each of two keepers, or 28 s at 0.3 ms each. cfc301a2 sends full parcels. That was inferred, and it was at most a part of the cause.

A leader now logs whom its group waits for, with the largest piece (f3550876).

## What the log then showed

In the next whole night the same job, on 402 members, stood for 66 s at that lap's end. The lap had ended early, with members' memory and disks over half full.

| seconds | what the group waited for |
|---|---|
| 14 | Pieces. Most were made within 2 s, but the last two members were silent for over 11 s, since a piece is made in one call. **One was taken for lost** in a calm run. |
| 5 | That recovery, and a second audit. |
| 33 | Copies. Seven tenths of them were there after 3 s, and the last came at about one in 4 s. |
| 14 | The count still stood, but members were busy, presumably with filing the base. |

The base had 3.3e8 states in 366 pieces, and the largest had 7.5e6: over eight times the mean. One member sends a piece to its keepers one after the other, so the largest pieces set the time. There were also 1,307 copies where 1,098 would do, probably since keepers are chosen again whenever the group changes. The log does not show whether senders or keepers were the slow end.

The next lap then found the last 4.8e8 states in 15 s. The job of 5e10 states, whose base had 7e7 and whose members had room, lost at most 5 s at its first lap's end.

What would mend it, none of it built:

- Make a piece in slices, so that its member still answers. That is small, and removes the false loss.
- Cut pieces to a bounded size, and give each its own keepers. A base would then be copied at the speed of the mean member, here in 3 to 5 s.
- Or begin the next lap while spare copies are on their way. That needs the last base to stay until then, and memory is short just when this happens.

## A hand-over that took 50 s

The scheduler cut that group from 626 to 219 just after the standstill. The lap was seconds old, so the leavers' cells were little work. But the hand-over was priced by the leavers' bytes alone, while all stand still until the fullest member has saved and restored its own. Leavers also still got gifts, which raised the stake. 94c7cc32 mends both, so such leavers are now searched again and stop nobody. In the next night that job had no hand-over.

A hand-over that does pay still stops the group. In that one, going quiet, saving and restoring each had a tail of 6 to 10 s on a few members, which I could not explain from the logs.

## Values between two sizes

`duplex-credits` with 4,000 messages and `REPLIES=8` took 138 s on 128 workers, and waited for 35% of that. Its values took about 2.8 s of work each, which was the limit for ranges. Its lap by ranges ran at about 3e7 states a second. In the others only 15 bands work at once, each a long chain of small steps, and the rate fell from 2.5e7 to 8e6 as they ended.

Groups of 96 or more now keep to ranges up to 4.2 s (5c1c580b). That rests on this one run, and moves the cliff without removing it. More bands for a large group would remove it, but the books have room for 16.
