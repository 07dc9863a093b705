# How `simulate` picks a step

`simulate` is for bugs that are too deep to search for. My first scheduler gave each thread and each stage of each queue
pair a random speed. It found every litmus and field bug within about 1,000 runs, so I thought it was done. Then a test on the
benchmark file without its `settle`, at 16 slots, took 18 s to find the late write.

That bug needs one word to wait in a placement queue while a whole lap of the ring goes by on the standby, and then to land
between a write and its load. Speeds that are redrawn every so often seldom hold anything that long.

I compared three schedulers, each with 10 seeds and 1 s a seed, on one core of a busy machine. The table gives how many seeds
found a violation. The examples ran with 40 messages, and 8 slots unless it says otherwise.

| bug | equal speeds | random speeds (662cc6b) | and held leftovers |
|---|---|---|---|
| failover-ring, no settle, 16 slots, 63 messages | 0 | 2 | 4 |
| failover-ring, no settle, 4 slots, 20 messages | 0 | 1 | 7 |
| credit-ring, EARLY_CREDIT | 0 | 10 | 10 |
| fetch-add-tail, BLIND_RETRY | 10 | 10 | 10 |
| fetch-add-tail, NO_CLOSE | 0 | 3 | 10 |
| fetch-add-tail, NO_SETTLE | 1 | 10 | 10 |
| standby-replay, NO_CLOSE | 0 | 2 | 10 |
| standby-replay, REUSE_ON_CREDIT, 4 slots, window 6 | 0 | 1 | 1 |
| striped-flush, FIRST_RAIL_ONLY | 6 | 10 | 10 |
| all | 17 of 90 | 49 of 90 | 72 of 90 |

Equal speeds are 662cc6b with every speed set to 1. The last column holds either the accepts or the placements of an end that
has timed out, for up to 4,096 steps, and in three runs of four keeps its packets from vanishing. On fetch-add-tail NO_CLOSE
that took the steps for each find from 2,470,000 to 42,000. I kept it. These are the files that I designed it on, so other
bugs may gain less.

REUSE_ON_CREDIT did not gain, and is still found only about once in 10 million steps. At small bounds `check` finds it in
2,070 states, so shrinking the bounds remains the better first move.
