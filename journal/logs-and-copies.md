# What to log, and when to copy it

## The problem

Being ready for faults may cost 15% of a calm run, yet a job must finish when it loses a worker five times in its running time.
Whole states would be about 30 bytes each on disk, so the log has fingerprints (12 bytes) and an occasional frontier.

Figures are projections from `group_bench`: real members, each charged its own processor time and 31 µs plus 3.5 ns a byte for a
message, with disks in memory. The job is `failover-ring.ring` at 16, 100, 8: 23 million states in 803 levels. It takes about a
second, so the gap between checkpoints is scaled down to 60 ms. Losses come at random and take the disk too. The machine was
shared and busy, and calm repeats differ by up to 25%, so the policies were run side by side. All runs gave the same digest.

## Three policies for copies

At 6d5b323, where every fingerprint was logged as it came; 8 members; mean seconds, with the range:

| | no log | never | lazy | lazy, told the rate | eager |
|---|---|---|---|---|---|
| calm, 5 runs | 1.13 | 1.33 | 1.30 | | 1.53 |
| a loss every 3.5 s, 8 seeds | | 1.37 (to 2.04) | 1.38 (to 2.12) | 1.41 (to 1.67) | 1.44 (to 1.62) |
| a loss every 0.3 s, 8 seeds | | 6.0 once; 2 of 3 seeds cut off after 60 s of processor | 2.61 (1.9 to 4.1) | 2.32 (1.7 to 4.0) | 2.56 (1.5 to 4.2) |
| wire bytes a state, calm | 2.2 | 2.2 | 2.2 | | 14.5 |

Recomputing fails under attrition. Eager copies cost 35% in a calm run and gain nothing over lazy ones under attrition. Lazy copies
are the default. Their price is that a calm fleet's first loss restarts the job. On real processes (5 workers, 163 million states, 4
kills with the disk) the first kill cost about 10 s and the last two about 2 s each.

## A stream or snapshots

The table also shows that the log alone cost 15%, the whole allowance. Yet on a deep variant only about a sixth of the fingerprints are live at any
time; the rest were written and then retired. So a calm job now logs only its frontier, and a snapshot of the live fingerprints at 50
times the snapshot's cost. It streams only when a loss between two snapshots becomes likely. At f15b4ef, 12 members:

| | no log | lazy | lazy, told the rate | eager (always streams) |
|---|---|---|---|---|
| calm, 5 runs | 1.08 (0.83 to 1.27) | 1.09 (1.02 to 1.14) | | 1.27 |
| processor ns a state, calm | 431 | 444 | | 542 |
| a loss every 0.2 s, 7 seeds | | 2.20 (1.9 to 3.4) | 2.21 (1.7 to 3.6) | 2.23 (1.8 to 3.4) |

The price is that a power cut in a calm fleet loses more: up to 50 snapshot times, not 2 s.

## What went wrong on the way

- I expected attrition to cost under twice the calm time, and it first cost over four times. A second loss next to the first,
  before the copies were made again, sent the job back to level 0, and copying again was slow: the replacement landed at a random
  place in the ring of keepers, recovery also rebalanced, and copies shared the core with the search. Giving the replacement the
  lost member's place and moving less did not help measurably. Making the first copy go before the search did: on a variant that
  retires little, four seeds went from 5.4 to 7.7 s down to 2.1 to 3.4 s, though the machine's load also fell (441e300).
- Such double losses still happen, and they are the long tail above. A second keeper would remove them and double the cost of
  copying. By estimate the two are about equal at 8 members, and larger groups have fewer neighbouring losses, so it was not built.
- On real workers no segment was ever deleted. The first checkpoint's size was unknown and taken as 0, so it was copied, and every
  checkpoint from the last copied one on was kept. Only that one is kept now.
- Old checkpoints are dropped when a newer one is synced, and "synced" meant that all syncs had ended. Each checkpoint started more,
  so on a slow disk that would never be true. Syncs now go one at a time.
