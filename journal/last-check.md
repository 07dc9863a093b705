# The last check

The three big checks were repeated on the finished code, side by side on one 32-core machine at a load of up to 54. No run gave
a wrong answer or lost a job. One run failed, because of how it was started, and a review found one bug.

## At e902014

| check | size | outcome |
|---|---|---|
| `scripts/campaign run --faults 260 --at-once 3`, seeds 9101 to 9104 | 1,040 faults of all 47 kinds; 7,295 jobs; 6.6e9 states; 125,395 calls | every promise held |
| `simulate_nights 0 100000` | 100,000 nights, 20 of them with 1,000 workers; digest d4077d93553e0e41 | none failed |
| `compare_variants`, seeds 0 to 19,999 | 19,748 also judged by literal steps; 9,888 safe | no disagreement |

The faults were 315 kills, 143 pauses, 19 SIGTERMs, 18 slow workers and 19 of another build; 87 bit-flipped, 71 old, 55 truncated,
54 empty and 50 full disks; 54 isolations, 34 one-way and 34 two-way cuts, 36 resets, 34 of packet loss and 17 of lost answers.
409 were aimed at a moment, and 450 jobs recovered.

## At 61cd68e

Its only change to `src/` is the fix below, in the coordinator's job log.

| check | size | outcome |
|---|---|---|
| campaign, seed 9201, three at once | 150 faults of all kinds | held |
| campaign, seed 9202, three at once, `--kinds 'disk: coordinator'` | 60 faults | **`nodes_stay_sound` failed**; see below |
| the same, under `setsid` | 56 of the 60 faults, in the time that was left | held |
| campaign, seeds 9203 and 9204, one at a time | 30 kills, 16 pauses and 4 isolations of workers | held |
| `simulate_nights 100000 10000` | 10,000 nights | none failed |
| `compare_variants 20000 500` | 500 variants | no disagreement |

## Seconds from a fault until the job searched again

| loss | run | losses | median | 90% | most | over the target |
|---|---|---|---|---|---|---|
| crash (target 5) | one at a time, 61cd68e | 29 | 1.7 | 2.3 | 2.6 | 0 |
| silence (target 15) | one at a time, 61cd68e | 11 | 7.3 | 8.8 | 9.6 | 0 |
| crash | three at once, e902014 | 499 | 1.9 | 5.7 | 21.3 | 60 |
| silence | three at once, e902014 | 51 | 8.7 | 14.4 | 33.4 | 5 |

The targets are for a lone fault. The last two rows include losses while the coordinators or the rest of a group were away.

## The run that failed

In seed 9202, coordinator 0 died of SIGHUP. Fault 27 had paused it, and the shell that had started the run exited during that
pause. The other 19 checks held. [fault-campaign.md](fault-campaign.md) had seen this twice, and I still walked into it.

It happens without ringcheck. I started two `sleep`s under the same `unshare`, paused one, and let the shell exit: the paused
one died of SIGHUP, and the other lived. Under `setsid` both lived. So no code changed, and the manual now says to use `setsid`.

The repeat had no majority for 92 s, and then recovered by itself. Coordinator 0's disk was full while coordinator 2's was emptied.
The likely cause, not confirmed: a disk on which etcd fails twice counts as damaged, and that verdict lapses only after 90 s.

## The review

**Mending had a hole.** It judged an entry by its checksum, but one flipped bit in a *key* can put a sound entry in another's
place. With `log/…3` turned into `…2`, or into `…7` just past the end, the coordinator aborted as it started, and blamed two lost
disks. The damage is on its disk, so a restart would not help. No campaign had hit it, since keys are few of the database's bytes.
A starting coordinator now mends an entry that does not follow the one before, or has its disk refilled. A peer's copy must
follow too; before, a misplaced copy could have been saved over all three. Both cases are in `test_gate.py`, and fail at e902014.

Left as it is: any failure to mend an entry, even a time-out, has the disk refilled if both others are ready. That costs time only.

**The 504 for a saved cancel is right.** Every refusal after the save becomes 504, one before it is final, and the command
remembers an unknown fate across its retries. `test_majority.py` covers it.

**Promises.** Each of the six promises of the cluster's specification has a check or a test in
[promises.md](../docs/promises.md). The manual promised two more things that no history was held to: that ids rise, and that a
`safe` tells truly what it covered. `ids_rise` and `caveats_never_vary` now check them, the second by comparing runs of one variant.
Both hold on all the histories above.

## What these runs do not show

- `fsync`: the campaign's disks are in memory. Only the simulator loses unsynced writes, and it has no etcd.
- Large jobs: the campaign's had about 1e7 states at most, on 6 workers.
- Reuse, drains and revoked tokens under the campaign's faults. Its load uses none of them; `tests/cluster` does.
- That an acknowledged cancel takes effect. No check demands it, since a verdict may get there first. In the 1,040 faults, no job
  that was unfinished in its cancel's answer went on to another ending.
