# Closing figures for 0.5.0

At 95386b6f the coupled night takes 1.26 times the processor time of 0.3.0, and under 0.41 times that of 0.4.0. The wide
night takes under 0.60 times that of 0.3.0, and all its jobs end. No verdict was wrong.

17 of the 42 jobs are slower than in 0.3.0 by more than 1.3 times and a second: wide 8, 14, 17, and coupled 4, 5, 6, 8, 9, 10, 11, 15, 16, 17, 21, 22, 23, 24.
The held-out `locked-ring` takes 57 s, where [a580d032 took 23 s](cost-of-proofs.md) in a separate benchmark. The cause was not sought. Most of it is older than 066c9e1f, which took 24.9 s on two busy threads beside the 28.3 s of 3fe785cc, for the same states.

## Method

Each commit was built with `scripts/build` on a 32-core AMD EPYC virtual machine that ran nothing else, a fresh one for
each comparison. The release and 95386b6f ran alternately, the release first, three times each with no warm-up. Later fixes
are not in these figures. Each job has one search thread, and up to 32 run side by side. Each commit ran its own copy of
the variants: in 0.3.0, fetch-add-tail, standby-replay and srd-reorder differ by a line each.

Figures are seconds of processor time in the order of the runs, and a ratio is that of the medians. A `+` marks a job that
was stopped, or a sum with such a job: both are lower bounds. "Slower" marks a median above the release's by more than 1.3
times and a second. Jobs are numbered as in their manifests.

## Against 0.3.0 (af48316)

    bench/cpu --seconds 120 --memory 6G bench/wide-night/night.json bench/coupled-night/night.json

The host had other tenants. The cores waited for it 0.6, 7.7 and 4.6 s in all in 0.3.0's runs, and 1.2, 1.7 and 2.9 s in 95386b6f's.

| Night | 0.3.0 | 95386b6f | Ratio | Stopped |
| --- | --- | --- | --- | --- |
| wide, 18 jobs | 470.06+, 517.77+, 495.66+ | 285.94, 292.89, 301.23 | under 0.60 | job 16 in each run of 0.3.0 |
| wide, without job 16 | 349.21, 397.13, 375.03 | 252.11, 255.25, 265.74 | 0.68 | none |
| coupled, 24 jobs | 322.92, 372.81, 357.59 | 423.73, 452.25, 463.29 | 1.26 | none |

| Job | Family | 0.3.0 | 95386b6f | Ratio | Remark |
| --- | --- | --- | --- | --- | --- |
| wide 1 | credit-ring | 5.53, 5.73, 5.74 | 5.96, 5.82, 5.93 | 1.03 |  |
| wide 2 | cursor-rewind | 15.18, 19.94, 17.55 | 11.18, 10.53, 11.13 | 0.63 |  |
| wide 3 | cursor-rewind | 33.81, 38.75, 37.57 | 32.60, 33.01, 34.65 | 0.88 |  |
| wide 4 | failover-ring | 9.60, 12.41, 12.29 | 10.33, 10.10, 11.00 | 0.84 |  |
| wide 5 | fetch-add-tail | 28.09, 34.33, 30.15 | 11.28, 11.79, 11.60 | 0.38 |  |
| wide 6 | pull-credits | 37.32, 42.47, 40.12 | 3.48, 3.64, 3.94 | 0.09 |  |
| wide 7 | rendezvous | 1.00, 0.99, 1.00 | 1.89, 1.64, 1.95 | 1.89 |  |
| wide 8 | rendezvous | 1.12, 1.15, 1.06 | 3.08, 2.69, 2.94 | 2.62 | slower |
| wide 9 | rsocket-credits | 8.85, 10.49, 10.56 | 7.81, 7.68, 7.67 | 0.73 |  |
| wide 10 | shared-inbox | 59.31, 65.89, 58.39 | 64.45, 66.23, 69.22 | 1.12 |  |
| wide 11 | standby-replay | 3.90, 3.97, 3.93 | 2.58, 2.59, 2.68 | 0.66 |  |
| wide 12 | standby-replay | 29.89, 33.51, 35.40 | 10.07, 11.01, 11.03 | 0.33 |  |
| wide 13 | striped-flush | 18.69, 21.45, 20.73 | 1.96, 1.91, 2.03 | 0.09 |  |
| wide 14 | credit-ring | 3.50, 3.78, 3.83 | 5.22, 5.61, 5.86 | 1.48 | slower |
| wide 15 | cursor-rewind | 13.44, 15.81, 14.26 | 17.61, 15.44, 17.86 | 1.23 |  |
| wide 16 | nccl-port-failover | 120.85+, 120.64+, 120.63+ | 33.83, 37.64, 35.49 | under 0.30 |  |
| wide 17 | rendezvous | 1.03, 1.08, 1.10 | 3.39, 3.37, 3.46 | 3.14 | slower |
| wide 18 | standby-replay | 78.95, 85.38, 81.35 | 59.22, 62.19, 62.79 | 0.76 |  |
| coupled 1 | failback-arm | 25.36, 30.94, 29.50 | 10.19, 10.12, 10.08 | 0.34 |  |
| coupled 2 | faa-revoke | 5.34, 5.48, 5.46 | 4.80, 4.80, 4.79 | 0.88 |  |
| coupled 3 | duplex-credits | 34.34, 41.66, 38.23 | 31.84, 34.40, 35.25 | 0.90 |  |
| coupled 4 | stripes-flush | 14.77, 15.21, 15.42 | 19.90, 20.59, 21.61 | 1.35 | slower |
| coupled 5 | srd-reorder | 20.18, 20.04, 20.88 | 31.54, 34.08, 35.72 | 1.69 | slower |
| coupled 6 | mpsc-tickets | 16.88, 19.57, 20.98 | 29.59, 30.39, 32.21 | 1.55 | slower |
| coupled 7 | faa-revoke | 4.23, 4.68, 4.53 | 3.79, 3.90, 3.69 | 0.84 |  |
| coupled 8 | duplex-credits | 10.35, 10.58, 10.44 | 13.40, 15.10, 14.51 | 1.39 | slower |
| coupled 9 | stripes-flush | 3.45, 3.52, 3.31 | 6.26, 6.34, 6.69 | 1.84 | slower |
| coupled 10 | srd-reorder | 3.43, 3.40, 3.39 | 8.52, 8.61, 8.91 | 2.53 | slower |
| coupled 11 | mpsc-tickets | 24.40, 30.22, 29.33 | 60.22, 62.92, 65.49 | 2.15 | slower |
| coupled 12 | failback-arm | 6.37, 7.05, 7.08 | 7.45, 7.19, 7.41 | 1.05 |  |
| coupled 13 | faa-revoke | 11.53, 12.58, 12.45 | 5.78, 5.63, 5.97 | 0.46 |  |
| coupled 14 | stripes-flush | 10.78, 12.39, 12.18 | 12.25, 15.81, 13.65 | 1.12 |  |
| coupled 15 | srd-reorder | 5.94, 6.52, 6.25 | 15.92, 16.41, 17.77 | 2.63 | slower |
| coupled 16 | mpsc-tickets | 5.01, 5.07, 4.99 | 8.35, 8.66, 8.49 | 1.69 | slower |
| coupled 17 | failback-arm | 7.62, 8.95, 8.44 | 29.13, 30.76, 30.22 | 3.58 | slower |
| coupled 18 | duplex-credits | 31.19, 37.56, 34.15 | 31.53, 34.05, 34.73 | 1.00 |  |
| coupled 19 | duplex-credits | 12.47, 17.60, 15.46 | 14.47, 16.77, 15.49 | 1.00 |  |
| coupled 20 | faa-revoke | 33.72, 38.34, 38.08 | 21.40, 23.50, 24.20 | 0.62 |  |
| coupled 21 | stripes-flush | 1.12, 1.13, 1.08 | 2.56, 2.81, 2.68 | 2.39 | slower |
| coupled 22 | srd-reorder | 1.16, 1.32, 1.39 | 4.98, 5.11, 5.43 | 3.87 | slower |
| coupled 23 | failback-arm | 5.74, 7.30, 6.89 | 9.45, 9.41, 10.75 | 1.37 | slower |
| coupled 24 | mpsc-tickets | 27.54, 31.70, 27.68 | 40.41, 44.89, 47.55 | 1.62 | slower |

## Against 0.4.0 (1a7056a)

    bench/cpu --seconds 70 --memory 6G bench/coupled-night/night.json bench/held-out/night.json

Both sides read 95386b6f's held-out manifest, which 0.4.0 lacks. The wide night was not run. The cores waited for the host
0.5, 4.3 and 11.0 s in 0.4.0's runs, and 0.3, 0.5 and 2.5 s in 95386b6f's.

| Night | 0.4.0 | 95386b6f | Ratio | Stopped |
| --- | --- | --- | --- | --- |
| coupled, 24 jobs | 1014.67+, 1051.13+, 1085.94+ | 423.89, 419.36, 447.68 | under 0.41 | 6, 7 and 7 in 0.4.0 |
| held-out, 6 jobs | 420.15+, 419.89+, 418.90+ | 214.59+, 208.90+, 216.44+ | unknown | all in 0.4.0; shared-credits in 95386b6f |

| Job | Family | 0.4.0 | 95386b6f | Ratio | Remark |
| --- | --- | --- | --- | --- | --- |
| coupled 1 | failback-arm | 70.05+, 69.91+, 70.28+ | 9.17, 9.57, 9.88 | under 0.14 |  |
| coupled 2 | faa-revoke | 14.94, 14.64, 14.27 | 4.60, 4.29, 4.85 | 0.31 |  |
| coupled 3 | duplex-credits | 70.05+, 69.99+, 69.67+ | 30.26, 30.04, 31.30 | under 0.44 |  |
| coupled 4 | stripes-flush | 51.38, 48.00, 56.47 | 21.39, 19.65, 20.64 | 0.40 |  |
| coupled 5 | srd-reorder | 58.63, 68.24, 69.91 | 30.02, 30.35, 32.42 | 0.44 |  |
| coupled 6 | mpsc-tickets | 70.04+, 69.97+, 69.75+ | 31.28, 28.99, 30.63 | under 0.44 |  |
| coupled 7 | faa-revoke | 6.03, 7.17, 7.02 | 3.65, 3.50, 3.68 | 0.52 |  |
| coupled 8 | duplex-credits | 27.26, 26.87, 26.00 | 15.13, 11.72, 14.08 | 0.52 |  |
| coupled 9 | stripes-flush | 6.52, 6.33, 6.55 | 6.05, 6.81, 6.35 | 0.97 |  |
| coupled 10 | srd-reorder | 33.51, 36.43, 38.26 | 7.35, 7.65, 8.65 | 0.21 |  |
| coupled 11 | mpsc-tickets | 70.07+, 69.97+, 69.92+ | 61.35, 60.87, 62.94 | under 0.88 |  |
| coupled 12 | failback-arm | 66.12, 70.03+, 69.89+ | 5.26, 5.51, 7.52 | under 0.08 |  |
| coupled 13 | faa-revoke | 53.27, 59.03, 65.94 | 5.37, 4.49, 4.82 | 0.08 |  |
| coupled 14 | stripes-flush | 21.97, 26.78, 28.33 | 11.41, 13.91, 13.73 | 0.51 |  |
| coupled 15 | srd-reorder | 55.09, 56.49, 61.30 | 15.13, 14.53, 16.52 | 0.27 |  |
| coupled 16 | mpsc-tickets | 26.36, 26.83, 28.76 | 7.19, 7.82, 8.23 | 0.29 |  |
| coupled 17 | failback-arm | 8.57, 10.80, 10.16 | 28.65, 28.02, 30.15 | 2.82 | slower |
| coupled 18 | duplex-credits | 70.03+, 69.94+, 69.88+ | 30.79, 31.92, 33.31 | under 0.46 |  |
| coupled 19 | duplex-credits | 27.28, 31.19, 33.44 | 15.34, 14.34, 18.04 | 0.49 |  |
| coupled 20 | faa-revoke | 62.43, 62.47, 64.91 | 22.52, 23.51, 23.28 | 0.37 |  |
| coupled 21 | stripes-flush | 1.97, 2.04, 1.94 | 2.67, 2.55, 2.95 | 1.36 |  |
| coupled 22 | srd-reorder | 31.20, 31.50, 32.52 | 4.94, 7.63, 7.63 | 0.24 |  |
| coupled 23 | failback-arm | 41.90, 46.53, 50.88 | 10.28, 9.67, 10.92 | 0.22 |  |
| coupled 24 | mpsc-tickets | 70.00+, 69.98+, 69.89+ | 44.09, 42.02, 45.16 | under 0.64 |  |
| held-out 1 | locked-ring | 70.04+, 69.98+, 69.77+ | 57.66, 56.35, 57.32 | under 0.82 |  |
| held-out 2 | replica-chain | 70.00+, 70.00+, 69.80+ | 18.31, 19.18, 19.14 | under 0.28 |  |
| held-out 3 | shared-credits | 70.02+, 69.90+, 69.77+ | 70.32+, 70.34+, 70.31+ | unknown |  |
| held-out 4 | gpu-inbox | 70.02+, 69.98+, 69.94+ | 16.61, 14.73, 19.28 | under 0.24 |  |
| held-out 5 | claimed-tasks | 70.03+, 69.96+, 69.77+ | 41.70, 39.80, 40.95 | under 0.59 |  |
| held-out 6 | mirrored-log | 70.04+, 70.07+, 69.85+ | 9.99, 8.50, 9.44 | under 0.14 |  |

## History: b5639753

The coupled night took 1.7 times the processor time of 0.3.0. The wide night's sum was level with 0.3.0's, with one job
stopped on both sides. 23 of the 42 jobs (6 wide, 17 coupled) were slower than in 0.3.0 by more than 1.3 times and a second.

### The nights against 0.3.0

Commit b5639753, a trial merge with the sources of 410b362f, was timed against af48316 (0.3.0). Fixes after b5639753 are not in these figures. Each commit was built
with `scripts/build` on a 32-core AMD EPYC virtual machine that ran nothing else. They ran this alternately, 0.3.0 first,
three times each with no warm-up:

    bench/cpu --seconds 120 --memory 6G bench/wide-night/night.json bench/coupled-night/night.json

Each job has one search thread, and 32 run side by side. Figures are seconds of processor time in the order of the runs,
and a ratio is that of the medians. Each commit ran its own copy of the variants: fetch-add-tail, standby-replay and
srd-reorder differ by a line each. The host had other tenants. The cores waited for it 0.2, 1.2 and 3.1 s in all in
0.3.0's runs, and 8.5, 4.2 and 37.5 s in b5639753's.

| Night | 0.3.0 | b5639753 | Ratio | In every run |
| --- | --- | --- | --- | --- |
| wide, 18 jobs (lower bounds) | 466.11, 484.19, 505.57 | 472.44, 461.69, 483.92 | 0.98 | 0 wrong, 1 stopped |
| wide, the 17 jobs that ended | 345.34, 363.37, 384.89 | 350.66, 339.94, 362.53 | 0.97 | 0 wrong |
| coupled, 24 jobs | 325.18, 336.57, 360.94 | 579.46, 542.48, 574.11 | 1.71 | 0 wrong, 0 stopped |

A stopped job gave no verdict and makes its night's sum a lower bound, so the ratio for the whole wide night is not known.

Jobs are numbered as in their manifests. "Slower" marks a median above 0.3.0's by more than 1.3 times and a second.

| Job | Family | 0.3.0 | b5639753 | Ratio | Remark |
| --- | --- | --- | --- | --- | --- |
| wide 1 | credit-ring | 4.37, 5.71, 5.51 | 6.61, 6.47, 6.67 | 1.20 |  |
| wide 2 | cursor-rewind | 18.86, 17.80, 17.19 | 24.97, 24.96, 23.59 | 1.40 | slower |
| wide 3 | cursor-rewind | 34.79, 35.41, 39.86 | 67.83, 65.19, 75.18 | 1.92 | slower |
| wide 4 | failover-ring | 9.86, 10.99, 11.81 | 13.05, 11.98, 12.72 | 1.16 |  |
| wide 5 | fetch-add-tail | 25.60, 28.35, 29.70 | 14.30, 13.78, 14.07 | 0.50 |  |
| wide 6 | pull-credits | 38.05, 40.23, 42.76 | 4.85, 4.70, 4.98 | 0.12 |  |
| wide 7 | rendezvous | 0.84, 0.99, 1.00 | 2.23, 2.09, 2.18 | 2.20 | slower |
| wide 8 | rendezvous | 1.09, 1.15, 1.05 | 3.66, 3.22, 3.67 | 3.36 | slower |
| wide 9 | rsocket-credits | 8.50, 10.05, 10.38 | 12.47, 11.88, 12.36 | 1.23 |  |
| wide 10 | shared-inbox | 57.57, 57.96, 64.38 | 72.80, 72.85, 74.97 | 1.26 |  |
| wide 11 | standby-replay | 3.58, 3.84, 3.83 | 3.32, 3.13, 3.18 | 0.83 |  |
| wide 12 | standby-replay | 29.21, 32.91, 35.45 | 13.06, 12.92, 12.94 | 0.39 |  |
| wide 13 | striped-flush | 16.63, 18.00, 20.86 | 2.23, 2.10, 2.29 | 0.12 |  |
| wide 14 | credit-ring | 3.28, 3.64, 3.70 | 5.83, 5.69, 5.66 | 1.56 | slower |
| wide 15 | cursor-rewind | 15.11, 12.99, 14.67 | 21.41, 18.50, 19.04 | 1.30 |  |
| wide 16 | nccl-port-failover | 120.77, 120.82, 120.68 | 121.78, 121.75, 121.39 | unknown | stopped in all six runs |
| wide 17 | rendezvous | 0.81, 1.08, 1.05 | 5.27, 5.16, 5.18 | 4.93 | slower |
| wide 18 | standby-replay | 77.19, 82.27, 81.69 | 76.77, 75.32, 83.85 | 0.94 |  |
| coupled 1 | failback-arm | 26.49, 28.19, 29.39 | 11.24, 10.72, 11.48 | 0.40 |  |
| coupled 2 | faa-revoke | 5.18, 5.40, 4.98 | 9.35, 9.23, 9.64 | 1.81 | slower |
| coupled 3 | duplex-credits | 36.00, 35.65, 42.51 | 43.25, 37.04, 37.98 | 1.05 |  |
| coupled 4 | stripes-flush | 11.60, 13.63, 14.94 | 23.98, 21.92, 23.83 | 1.75 | slower |
| coupled 5 | srd-reorder | 17.66, 19.13, 20.23 | 42.64, 34.15, 38.07 | 1.99 | slower |
| coupled 6 | mpsc-tickets | 16.91, 18.59, 18.34 | 44.99, 38.45, 39.16 | 2.14 | slower |
| coupled 7 | faa-revoke | 3.86, 4.51, 4.64 | 7.87, 7.65, 7.76 | 1.72 | slower |
| coupled 8 | duplex-credits | 10.52, 8.68, 10.16 | 15.88, 15.70, 16.53 | 1.56 | slower |
| coupled 9 | stripes-flush | 3.41, 3.48, 3.37 | 7.30, 7.22, 7.32 | 2.14 | slower |
| coupled 10 | srd-reorder | 1.94, 3.37, 3.36 | 9.54, 9.43, 9.35 | 2.81 | slower |
| coupled 11 | mpsc-tickets | 23.09, 26.34, 27.49 | 74.28, 72.99, 84.00 | 2.82 | slower |
| coupled 12 | failback-arm | 5.37, 6.98, 6.85 | 8.34, 8.05, 8.40 | 1.22 |  |
| coupled 13 | faa-revoke | 11.38, 11.14, 12.14 | 11.55, 11.48, 11.71 | 1.01 |  |
| coupled 14 | stripes-flush | 13.12, 10.51, 11.89 | 15.89, 15.06, 16.00 | 1.34 | slower |
| coupled 15 | srd-reorder | 5.66, 5.67, 6.42 | 19.18, 17.12, 17.32 | 3.05 | slower |
| coupled 16 | mpsc-tickets | 4.68, 4.76, 4.68 | 9.72, 9.43, 9.75 | 2.08 | slower |
| coupled 17 | failback-arm | 6.88, 9.16, 8.26 | 46.28, 48.56, 45.02 | 5.60 | slower |
| coupled 18 | duplex-credits | 34.38, 34.35, 35.33 | 41.79, 36.28, 40.34 | 1.17 |  |
| coupled 19 | duplex-credits | 13.93, 14.57, 16.41 | 17.83, 17.04, 18.43 | 1.22 |  |
| coupled 20 | faa-revoke | 36.60, 35.88, 40.83 | 44.06, 41.15, 44.34 | 1.20 |  |
| coupled 21 | stripes-flush | 1.11, 1.04, 1.10 | 3.19, 3.16, 3.08 | 2.87 | slower |
| coupled 22 | srd-reorder | 1.37, 1.28, 1.36 | 8.40, 5.93, 8.37 | 6.15 | slower |
| coupled 23 | failback-arm | 5.90, 6.59, 7.06 | 11.10, 12.13, 11.58 | 1.76 | slower |
| coupled 24 | mpsc-tickets | 28.14, 27.67, 29.20 | 51.81, 52.59, 54.65 | 1.87 | slower |

### The nights against 0.4.0

Not run. There was no time left to time 1a7056a (0.4.0), either with the planned stop at 10 minutes or with one at 100 s.

### Beside SPIN

`bench/spin --repeats 3 2,3,4 4,10,4 6,10,8` ran once, with SPIN 6.5.2 and a release candidate of 0.5.0 (build
644cfa3f1073b582; its source was not compared with b5639753). The sides alternate on one core. Figures are wall seconds from text to
verdict, compiling included. The machine was busy: the load average on its 32 cores rose from 11 to 47 during the run.
Both sides gave the right answers. The largest size, 8,22,8, was not run.

| Slots, messages, depth | ringcheck's states | SPIN's states | ringcheck | SPIN | Times sooner |
| --- | --- | --- | --- | --- | --- |
| 2, 3, 4 | 204 | 14,946 | 0.27, 0.35, 0.27 | 1.56, 1.58, 1.57 | 5.8 |
| 4, 10, 4 | 2,003 | 515,818 | 0.53, 0.43, 0.47 | 1.95, 2.26, 2.42 | 4.8 |
| 6, 10, 8 | 4,093 | 11,340,796 | 0.74, 0.88, 0.86 | 22.30, 20.07, 20.23 | 23.6 |
