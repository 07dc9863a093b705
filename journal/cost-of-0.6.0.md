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

A third set has the later rules, and again no verdict was wrong and no job was stopped:

| seconds of processor time | 0.5.0 | 5778d2ce |
|---|---|---|
| wide | 259, 274, 275 | 330, 325, 305 |
| coupled | 386, 403, 422 | 451, 426, 415 |

The medians rose by 19% and 6%. One job is all of the first: [a dead adapter that still places writes](bugs/050-k6-runs-that-the-model-lacks.md) took the larger safe `cursor-rewind` to 29,881,928 states, and from 31 s in 0.5.0 to 83 s.

A last set is of nearly the last code. No verdict was wrong, no job was stopped, and the same jobs differ from 0.5.0 in their states:

| seconds of processor time | 0.5.0 | bc9d67d1 |
|---|---|---|
| wide | 287, 282, 287 | 352, 296, 312 |
| coupled | 427, 421, 424 | 482, 379, 411 |

The wide median rose by 9%, and the coupled one fell by 3%, which is within the spread. The host was busy during the first run of the new code. That `cursor-rewind` job took 78 to 88 s, against 34.

Those runs have one process a job. `bench/night` on 28 local workers also shows what it costs that each worker now compiles its own code. It ran before that fix of dead adapters, and every answer was right:

| seconds to the last verdict | 0.5.0 | 2c1d7b49 |
|---|---|---|
| wide | 25.8, 25.1, 28.0 | 29.4, 28.2, 28.6 |
| coupled | 30.2, 34.1, 38.8 | 32.8, 36.0, 34.9 |

The [held-out jobs](closing-figures.md) were not timed again.
