# The first night, as a baseline

The tag `first-night` is commit fc55ddc8130d02327ccfadb3b3280a099dec874c: the first on which a night ran from `submit` to a replayed
trace on real processes. Later versions are measured against it. It already had lazy steps, pruning by whole arrays, the sweep line
and recovery, because the layers were designed for those from the start. So it is a far stronger baseline than a plain first
version would be, and the gains over it look small.

On a fresh machine its `scripts/build` also needs `libcpp-httplib-dev` and `libzstd-dev`. Its digests differ from later ones, since
the hash changed at a72a844. It has one known false `safe`, in variants with over 55 threads and directions (`engine-review.md`).

| benchmark file at | states | depth |
|---|---|---|
| 2, 3, 4 | 975 | 27 |
| 6, 10, 8 | 114,030 | 83 |
| 8, 22, 8 | 711,515 | 179 |
| 16, 63, 8 | 13,446,169 | 507 |

At 16, 63, 8 on one thread of an idle machine, run alternately:

| commit | seconds | transitions |
|---|---|---|
| `first-night` | 4.58, 4.90, 4.41 | 39,497,863 |
| 5ffc9be | 3.41, 3.08, 2.97 | 16,194,483 |

The first run on separate machines came a few commits later, with 3 coordinators and 8 one-core workers. `bench/night ordinary --size
0.005` (300 jobs, 4.6e8 states) took 39.4 s with every verdict right. The first on one machine past 2e9 states was the benchmark file at
32, 300, 16: `safe`, with 2,335,588,106 states, in 238 s on 10 workers of a busy machine.
