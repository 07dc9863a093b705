# A simulator that counts a rewind as a failure

The search and the scheduler each had a seeded test, in which the test played the other one. Nothing ran them together under faults,
and all four bugs below sit between the two.

## Making a seed cheap

The aim was 100,000 seeds in minutes on 8 cores. Each variant is compiled and checked once a process, and a result is rendered once a
variant, since outcomes can be compared instead. Variants stay at hundreds of states; the tuning shrinks, and a step costs milliseconds
of simulated time, so that the scheduler's real time-outs still fall inside a search. The first version took 14 ms a seed, and I tried
no other design. The 1,000-worker night took 22 to 50 s of a busy machine, in cache misses on millions of end-of-level messages. A
variant with 11 levels in place of 15 and a trace brought it to 19 s.

## A clean run meant little

The first 5,000 seeds all passed. The counts showed why that was weak: 56 damaged logs met, and 6 faults while memory was full. With harder
storms and less memory, 16 of 4,999 failed. Later, the log of the 1,000-worker night showed that both of its faults had hit small jobs, so
large groups now always lose a member. Line coverage showed that no night had ever run out of credit or split a payload, because the
window was a constant. It is now part of the tuning; that found no bug.

## What it found

No wrong verdict, count, digest or trace. Four bugs cost a job its answer or its time:

1. **A hang.** A group that ran out of memory while some members were leaving waited for more members. The leavers were never released,
   for lack of a plan, and could not be seated again. Six of the 16 seeds. The scheduler now recalls them.
2. **"Does not fit" with the group mostly empty.** Plans give fast members more, one overflowed, and each overflow demanded one more member
   until none was left. On 4,999 nights with a fleet of 1.5 to 2.5 times the job's peak, 67 ended so. One more try with the same members
   left 38, and balancing that try by memory alone left 9. The simulator's final nights no longer catch this when it is planted again, so
   it has a test of its own, with one small member beside two large ones. That test still failed at 5 of 9 sizes from 8 to 30 KB, until
   a level got up to four tries.
3. **Out of memory beside idle workers.** Members dropped for slowness were barred from the job for up to 16 minutes, even when it could not
   go on without them. One seed, in the middle run of that comparison. They are no longer barred.
4. **A needless restart.** When a leader that had been stuck for 20 s was lost, the same round took the other members' long wait for a
   deadlock. One seed in the second run of 100,000, and none in the first.

## Where the test was wrong

I first took a job to fit if five or more workers each had 45% of its peak on one worker with 16 partitions. But a tiny job takes twice as much at 96
partitions, which a larger group chooses, so some of those nights were close to full. With the peak taken at 96, 2 of 20,000 still failed,
on workers of 10 and 13 KB, where one level can take 6 KB. No plan is sure to fit that. So a fleet that must hold its job now has at least
24 KB a worker. The smaller ones stay as *cramped* nights, where "does not fit" is allowed and every other check holds. The 9 above
are of that kind, and are not fixed.

## The product's own checks hide bugs

A batch that is dropped, a stale frame or a short log usually fails one of the search's checks, which rewinds, and the answer is right. A
simulator that compared only answers would need many more seeds, or never see the bug: a log read without its checksum passed 4,800 seeds
that way, and failed at seed 46 once a rewind counted. A frame that is never resent passed 2,342, because the scheduler restarts a group
that stands still, against 4. So both count as failures, even in nights with disk faults, since checksums should stop bad bytes before any
such check. `--answers-only` keeps the weaker test, to tell which is which.

One planted bug met no check at all. When a level closes on the first peer's word, a member can see an empty level 0 and answer with 0
states: the audit's sums travel through the same barrier. That barrier has only tests behind it.

## The first seed that caught each planted bug

These are from 0.1.0, and move as the sources change.

| bug, for `simulate_nights` | seed | with `--answers-only` |
|---|---|---|
| `level-closed-early` | 6 | 6: `incomplete`, as the search fails its own checks four times |
| `relay-closes-early` | 9 | 9: the same |
| `batch-dropped` | 21 | 26: the same |
| `batch-dropped-unguarded` | | 21: a state is missed |
| `stale-epoch-accepted` | 9 | 34: `incomplete` |
| `stale-count-accepted` | 9 | 13: `incomplete` |
| `open-level-kept` | 65 | 65: an `ensure` stops the worker |
| `short-log-accepted` | 17 | Masked by the audit: it can survive 4,800 seeds. |
| `short-log-unguarded` | | 548: a wrong count |
| `damaged-log-accepted` | 16 | Masked by the checks of pieces and manifests. |
| `last-frame-not-resent` | 8 | Masked by the scheduler, which restarts the group. |
| `unknown-write-believed` | 9 | 9: a job never ends |
| `result-not-repeated` | 2 | 2: the same |
| `leavers-not-recalled` | 191 | 191: the same |

An `-unguarded` bug also removes the check that would have caught it, to show that the comparison of answers can fail too.

| bug, for `compare_variants` | seed | seen as |
|---|---|---|
| `shared-post-eager` | 2 | Merged steps reach fewer situations than literal ones. |
| `shared-load-eager` | 27 | The same. |
| `no-accept-before-close` | 5 | The same. |
| `no-accept-before-time-out` | 6 | The two engines' levels differ. |
| `source-not-read` | 8 | The same. |
| `time-out-forces-nothing` | 1 | The same. |
| `write-commutes-with-load` | 1 | Two actions fail the check of commutation. |
| `writes-commute` | 19 | The same. |
