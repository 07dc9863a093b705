# The wide night on 32 small machines

0.1.0 lost 16 of 24 workers to the kernel on a night like this one. These are the four runs of `bench/wide` since the memory limit, the
waypoints and the keepers were built. Each is one run, with 3,387 MiB of memory and 7,138 MiB of disk for a worker.

| build | fabric | faults | outcome |
|---|---|---|---|
| 4587eb2 | 1 | none | 18 verdicts in 785 s, every count as in the manifest |
| 5fdbc0e | 1 | a worker destroyed every 95 s | 15 verdicts at 14 minutes, when I stopped it; three restarts from level 0 |
| f566d92 | 2 | none | 18 verdicts in 2,016 s |
| f566d92 | 2 | a worker destroyed every minute | 16 verdicts at 26 minutes, when I stopped it; counts and digests equal to the calm run's |

No worker's log shows a death that I had not ordered, and resident memory peaked at 3,092 MiB. In the last run, one gap between
losses was 130 s. Each lost worker was replaced 30 s later, except the last two.

## What I expected, and what happened

I expected memory to be the constraint. It is the disk. Logs with their copies take 30 to 50 bytes for each live state, and the fleet has
only twice as much disk as memory.

The first build hid that by ceasing to log, which is why it was fast and why the second run went back to level 0.
[room-for-logs.md](room-for-logs.md) tells how logs were then made to fit. Losses became cheap, mostly 1 to 55 levels, but the calm night
took 2.6 times as long. The causes that the logs show:

- **More states.** A post is no longer a fence. `nccl-port-failover` has 2.22 times the states, `rsocket-credits` 1.36 and the buggy
  `rendezvous` 1.38. Scaled down, the first had shown only 1.24. The night grew from 1.9e10 to 2.2e10 states.
- **Work thrown away.** All 18 jobs start at once, twelve are set aside within four minutes, and most of those lose their logs. At the
  end `rsocket-credits` pushed out `nccl-port-failover` at 1.5e9 states, which then began again.
- **Every level is logged and copied.** System time is a quarter of each core.
- **Idle time** is a third of each core, and more for the last job on 32 members.

Under losses, `rsocket-credits` grew from 17 to 31 members, lost one 28 s later, and went back to level 0 from 263. I infer that the
move had left partitions with no copied checkpoint. With `nccl-port-failover` also set aside and no spare machines left, I stopped there.

## What to try next

- A move must keep the old owner's and keeper's pieces until the new ones are copied, so that no moment is without a checkpoint.
- Admit few large jobs and finish them, rather than set aside one that has a billion states.
- Compare copies with parity across members, which would nearly halve the disk and the traffic.

## The engines on 49,600 random variants

At b093e0c, `compare_variants` on seeds from 1,000,000 found nine disagreements, where each feature's own few thousand seeds had found
none. Eight were one mistake in the size of an SRD placement queue (924d1f6), and one a notice that moved too eagerly behind an overtaking word
(7f890e0). The run takes about 8 core-hours.
At f8bfa76, 52,000 fresh seeds from 3,000,000 gave no disagreement. Literal steps judged 49,984 of them.

## Processor time against 0.1.0

Each change had been timed alone on a busy machine, and each looked about level. Together, on an idle one, they are not. These are
`bench/wide-cpu` at 4b84fff over 71e5243, as medians of three alternating runs.

| safe job | states | time | | job with a violation | states | time |
|---|---|---|---|---|---|---|
| credit-ring | 1.00 | 0.98 | | credit-ring | 1.00 | 0.27 |
| cursor-rewind; with a death | 1.00; 1.03 | 1.31; 1.15 | | cursor-rewind | 1.00 | 0.45 |
| failover-ring | 1.00 | 1.26 | | nccl-port-failover | 1.49 | 0.31 |
| fetch-add-tail | 1.00 | 1.05 | | rendezvous | 1.32 | 0.78 |
| pull-credits | 1.00 | 1.30 | | standby-replay | 1.00 | 0.42 |
| rendezvous, both | 1.00 | 1.05; 1.03 | | | | |
| rsocket-credits | 1.31 | 1.32 | | | | |
| shared-inbox | 1.00 | 1.24 | | | | |
| standby-replay, both | 1.00 | 1.25; 1.10 | | | | |
| striped-flush | 1.00 | 1.35 | | | | |

`lanes.ring`, which has no fabric, is also 1.24 times slower on 16 threads (3.52, 3.62 and 3.92 s, against 3.00, 2.92 and 2.91). So the cost
is probably in the search and not in the new rules: encoded levels, waypoints or 256 to 1,024 partitions. It has not been profiled.
