# Uniting the skip masks of repeats

## The problem

The first compiled rings took 2.9 to 3.9 transitions a state with pruning on, against 4 to 6 without. A state kept the
skip mask of its first arrival, and the expander emits the lowest action first, whose mask is the weakest.

## What I tried

The argument for a skipped action needs one way into the state from the level before, and any will do. So the masks of all
arrivals in a level can be ORed. This is not a sleep set: each bit still has a reason of its own, one step back.

Transitions a state over the first 700,000 states, in the default order, with the independence relation of that time:

| variant | no pruning | first arrival | each batch reversed | union |
|---|---|---|---|---|
| failover-ring | 4.11 | 3.43 | 3.21 | 2.11 |
| fetch-add-tail | 4.39 | 3.28 | 3.24 | 2.09 |
| standby-replay | 4.17 | 3.75 | 3.54 | 2.53 |
| cursor-rewind | 5.25 | 3.86 | 3.67 | 2.77 |
| credit-ring | 6.05 | 2.99 | 3.80 | 2.54 |
| striped-flush | 5.71 | 2.72 | 3.31 | 2.26 |
| pull-credits | 4.23 | 2.00 | 2.25 | 1.78 |

Reversing the batch was my first idea, as it is free. It hurt in three cases of seven.

The union needs a way from a fingerprint to its record, which the table does not have. An index of the whole level would
be as cold as the table. But repeats come close together: on failover-ring over 2.5 million states, direct-mapped caches
of 2^12, 2^14, 2^16 and 2^22 entries gave 2.10, 2.06, 2.04 and 2.03. Over 8 million states 2^12 fell behind (2.27 against
2.00), so it has 2^14. A hit also spares the probe.

- Looking in the cache straight after hashing was no quicker than having no cache, since the entry was not in L1 and the
  compiler made a branch of the result. It is now prefetched, and sorted out in a later pass without branches. Time on
  failover-ring went from 317-360 to 262-274 ns a state, run side by side.
- Using the same cache to drop repeats before they are sent gained nothing: 0.636 remote records a state became 0.633 on
  failover-ring, and 0.910 rose to 0.950 on cursor-rewind, since the dropped masks were lost. I removed it.

With a projection the gain is smaller (2.38 to 1.98 on failover-ring, 2.11 to 2.04 on fetch-add-tail). Local arrivals come
before remote ones, and those are the high actions anyway.

`tests/shard/compiled_test.cc` compares every level's count and digest with an unpruned search. It passed 1,500 random
variants when this went in.
