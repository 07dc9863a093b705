# How the pilot judges a projection

## The problem

With the whole state hashed, nearly every transition crosses the network: 29 to 99 bytes a state on our rings. A projection
can cut that, but a narrow one overloads a few members. There are too many unions of components to search with each.

All figures are remote records a state over a whole search of 5 to 20 million states, on 16 shards with 128 partitions.

## Estimating, then measuring

The first pilot (commit 04e8402) never ran the pruner. It noted which components each step into a sampled state changes,
and counted a state as remote if all of them change the projection. That is exact for independent lanes, where it gave 0.008.
On real rings the projections that it chose sent 0.6 to 1.5.

The second (d7010f8) also counted steps that no mask can skip, such as time-outs. It chose better, but its estimates were
still far out, because steps that do not commute survive too, and the compiler orders actions by what they *usually* change.

The third prunes real states in each candidate's order and counts what is left.

| variant | second: estimated | second: real | third: estimated | third: real |
|---|---|---|---|---|
| credit-ring | 0.05 | 0.37 | 0.09 | 0.25 |
| cursor-rewind | 0.28 | 0.87 | 0.54 | 0.74 |
| failover-ring | 0.11 | 0.47 | 0.34 | 0.47 |
| fetch-add-tail | 0.04 | 0.55 | 0.27 | 0.46 |
| pull-credits | 0.05 | 0.53 | 0.13 | 0.53 |
| standby-replay | 0.23 | 0.47 | 0.50 | 0.32 |
| striped-flush | 0.02 | 1.27 | 0.17 | 0.90 |

## A wrong guess about depth

The pilot sees only the first levels, and I blamed that for striped-flush. So I dived first, with a beam of 200 states,
and sampled from 1, 12 or 200 states at up to depth 120. It was worse more often than better. On cursor-rewind the dive ended
somewhere so narrow that the pilot fell back on the plain hash (2.6), and on failover-ring it gave 0.75 to 1.27.

After the compiler's independence relation became finer, striped-flush was still the outlier, at 1.15. Searching on to a level
of 60,000 states fixed it but spoiled failover-ring (0.48). Trying each order on 384 states in place of 128 fixed it and
spoiled nothing. So the trouble looks like noise that steered the descent into a poor local minimum, more than depth.

| variant | plain hash | chosen projection | imbalance | pilot, s |
|---|---|---|---|---|
| credit-ring | 1.37 | 0.09 | 1.06 | 0.19 |
| cursor-rewind | 2.09 | 0.48 | 1.14 | 0.10 |
| failover-ring | 1.43 | 0.05 | 1.09 | 0.17 |
| fetch-add-tail | 1.47 | 0.07 | 1.07 | 0.11 |
| pull-credits | 1.18 | 0.10 | 1.14 | 0.09 |
| standby-replay | 1.75 | 0.15 | 1.05 | 0.12 |
| striped-flush | 1.44 | 0.15 | 1.15 | 0.33 |

These seven are the cases that I chose the method on, so the table flatters it. They include pull-credits and
cursor-rewind, which `bench/night` holds out; I noticed that too late. The weights in the cost (a transition 1, a
record sent 2) are rough, and were not fitted.

## Real machines showed that the table did flatter it

On 32 one-core machines, credit-ring with RINGS=2 and 5e9 states cost 1,139 ns a state a worker, a quarter of it in the
kernel's network code. Our six worst-night shapes with two rings sent 0.08 to 0.73 records a state on 32 shards. What we tried, in
order, on instances of 15 to 50 million states (they shrank as we went, so compare ranges only):

| change | remote records a state |
|---|---|
| as above | 0.08 to 0.73 |
| each ring's part of an array is a component of its own; sending costs 6, as measured, in place of 2 | 0.08 to 0.59 |
| descend by clusters of components first | 0.14 to 0.51 |
| a wider pilot, to 100,000 | 0.10 to 0.53 |
| dive 70 levels with a random beam, then search from 300 states | 0.06 to 0.47 |
| the same with a beam chosen by fingerprint, for 12 members | 0.11 to 0.45 |
| search from 3 states of each of many levels; a move must gain 2% (chosen), for 12 members | 0.04 to 0.33 |

We first blamed local minima, and forced "all of ring 0" to see what was being missed. That sent 0.10 to 0.87, so it was not the
optimum either. Printing the estimates showed the real fault: 0.01 estimated where 0.49 was true, however wide the pilot. The first
levels have no credits flowing, so the descent buys balance with components that have not begun to change. One deep level has
another bias, and the descent finds that too. Seeds from many depths helped most. The choice still varies a good deal between
near-identical settings, and the pilot remains the least trustworthy guess in the system. It can only cost time.
