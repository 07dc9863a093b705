# What the fixes of 0.6.0 cost the two nights

`bench/cpu` ran the wide and the coupled night at once, with 14 jobs of each side by side, on an idle machine of 32 AMD EPYC cores. The two commits took turns, three times each.
Every verdict was right in every run, and no job was stopped.

| seconds of processor time | 0.5.0 (0747c0e6) | 91ecfee8 |
|---|---|---|
| wide | 296, 316, 280 | 288, 323, 319 |
| coupled | 446, 478, 417 | 416, 493, 471 |

The medians rose by 8% and 6%, which is less than the spread of either commit's runs. States tell more. They are the same in 36 of the 42 jobs, and differ by under 200 in two of `stripes-flush`.
The other four have an `abort`, whose [rule changed](when-a-protocol-may-give-up.md):

| job | states before | after |
|---|---|---|
| `cursor-rewind`, the smaller safe one | 1,605,677 | 591,450 |
| `cursor-rewind`, the larger safe one | 8,037,441 | 14,399,725 |
| `cursor-rewind`, a violation | 3,027,580 | 2,191,985 |
| `nccl-port-failover`, a violation | 4,529,257 | 5,264,773 |

That commit lacks the fixes for fresh connections and for long preludes, and the second fix of timers. A second set of runs has them, and again every verdict was right:

| seconds of processor time | 0.5.0 | 9a52042b |
|---|---|---|
| wide | 291, 285, 334 | 311, 310, 317 |
| coupled | 430, 426, 488 | 471, 459, 478 |

The medians rose by 7% and 10%. The host was busy during the third run of 0.5.0. Fresh connections took the three safe jobs of `failback-arm` from 187,991, 185,684 and 761,406 states
to 1,864,234, 459,487 and 1,067,512, and the first from 9 to 29 s.

These runs have one process a job, so they do not show what it costs that each worker now compiles its own code.
The [held-out jobs](closing-figures.md) were not timed again.
