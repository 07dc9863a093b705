# Closing figures for 0.5.0

The coupled night takes 1.7 times the processor time of 0.3.0. The wide night's sum is level with 0.3.0's, with one job
stopped on both sides. 23 of the 42 jobs (6 wide, 17 coupled) are slower than in 0.3.0 by more than 1.3 times and a second.

## The nights against 0.3.0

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

## The nights against 0.4.0

Not run. There was no time left to time 1a7056a (0.4.0), either with the planned stop at 10 minutes or with one at 100 s.

## Beside SPIN

`bench/spin --repeats 3 2,3,4 4,10,4 6,10,8` ran once, with SPIN 6.5.2 and a release candidate of 0.5.0 (build
644cfa3f1073b582; its source was not compared with b5639753). The sides alternate on one core. Figures are wall seconds from text to
verdict, compiling included. The machine was busy: the load average on its 32 cores rose from 11 to 47 during the run.
Both sides gave the right answers. The largest size, 8,22,8, was not run.

| Slots, messages, depth | ringcheck's states | SPIN's states | ringcheck | SPIN | Times sooner |
| --- | --- | --- | --- | --- | --- |
| 2, 3, 4 | 204 | 14,946 | 0.27, 0.35, 0.27 | 1.56, 1.58, 1.57 | 5.8 |
| 4, 10, 4 | 2,003 | 515,818 | 0.53, 0.43, 0.47 | 1.95, 2.26, 2.42 | 4.8 |
| 6, 10, 8 | 4,093 | 11,340,796 | 0.74, 0.88, 0.86 | 22.30, 20.07, 20.23 | 23.6 |
