# Failure domains and spot machines

This follows [checkpoints-by-risk.md](checkpoints-by-risk.md).

## The problem

A fault tester (a model) found that two workers, a machine or a rack cost 0.4.0 its whole search. A calm fleet took no checkpoint, and one that did kept a single copy, on any member.
A worker that was told to stop cost as much as one that died, and its name held up jobs for a day.

## The figures

Nine workers at three loopback addresses search `lanes.ring` with five lanes, on four cores of a machine whose load was 40 to 200 on 32 cores. So the times are rough, and each is one run. The states are exact.
Every run that was left to end gave the exact count.

| fault | before | after |
|---|---|---|
| A rack of 3, after 65 s of a job of 3.8e8 states | back to level 0: 1.4e8 states, 65 s | level 103 to 99: 1.3e7 states, about 9 s |
| Two workers of two racks, 25 s later | level 0, by the tester's run | level 109 to 105: 1.5e7 states, about 10 s |
| A machine with 8 of the 9, after 55 s of 5.5e8 | not run | level 101 to 93: 2.7e7 states, about 17 s |
| SIGTERM and a newcomer every 3 s, 1.3e8 states | stopped after 130 s, at level 87 of 205; calm 52 s | 42 s, with no state lost; calm 53 s at a higher load |
| The same, 6.0e7 states | not run | 15.8 s; calm 14.5 s |
| SIGKILL and a newcomer every 3 s, 6.0e7 states | 170 s for 18, by the tester's run | 38 s for 14, with 4.8e7 states lost in 12 losses |
| A job too large, after a worker was replaced | still queued after 130 s | `incomplete` in 49 s; 41 s with no fault |
| `fsfreeze` under a lone worker, until the job has another | 133 s | 12.1 s |

**The aim of 1.5 times the calm run is met only with notice.** Without, it is 2.7 times: the first two losses go back to level 0, and each later one costs about a second of the three.

## Copies

| option | why or why not |
|---|---|
| One keeper, in another domain | Any two workers of different domains still share a partition. It remains for disks with no room for more. |
| Two keepers, one at least in another domain | Chosen. It writes half as much again, and sends twice as much. |
| Fixed sets of three members | Not built. It would survive more losses at random, but two members would take over all of a third's share. With eight keepers an owner, losing a quarter of a large group at once, across domains, nearly always costs the search. |

A search that ends within two minutes still takes no checkpoint in a calm fleet, so most of a night writes only waypoints. The forecast errs on the long side: the calm run of 53 s took two, for 0.85 s of each member's time, without its sockets'.
With the two faults above, a job of 235 s took 27, for 5 to 7% of its time.

## Writing beside the search

The group stopped while it wrote, which is seconds for a gigabyte. A pass that marks the present entries would still stop it for as long as it takes to read all tables. So it is the later entries that are marked,
by one OR into a cache line that the insertion writes anyway. No member's step took over 0.24 s in these runs. Overflow still loses the marks, so a member near it stops as before, and one that has overflowed writes everything.

## What each change gave under kills

| change | 6.0e7 states, calm 14 s |
|---|---|
| Two keepers, and no wait of 1.5 s for a worker that its peers cannot dial either | 63 s |
| A job heeds its own rate of losses from the second, and not from the fourth | 38 s |
| No move for speed unless it pays before the next loss | 44 s; dropped |

The wait is skipped only after other losses, since a network that resets all connections for a moment looks the same, and should cost a calm fleet nothing.

## Wrong guesses

- I took loading for the main cost of a loss, and nearly had survivors go back in place by their marks. It is 3 to 4% of their time; searching again is most of it.
- The domain first reached the scheduler and not the members. The search's tests and 4,100 simulated nights passed, as they set it directly or judge only answers. A real rack went back to level 0. A cluster test now loses a domain.

## Spot machines

SIGTERM is a drain that ends with the process, so it needed no new message: the scheduler closes the link when it is done. Logs of jobs that were set aside after a trial are left behind, or each stopping worker would push several jobs to the head of the line.

Nothing says which machine replaces which, and a job needs only to know how much room to expect. So any newcomer as large takes the place of one absent worker. The price is that a worker which is added while another reboots counts as its replacement,
and a job that needs both may end as too large before the other is back.
