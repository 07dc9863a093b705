# What a lost worker costs

This follows [logs-and-copies.md](logs-and-copies.md).

## The problem

In 0.1.0 a calm job copied nothing, so its first lost disk sent it back to level 0, and every survivor dropped its memory. A
partition travelled as one string, of up to a gigabyte, beside the tables that it came from. A job that outgrew its 128
partitions began again. The aims were a loss at 90% for at most 1.15 times the calm time, and readiness for at most 10%.

## What to keep safe

| design | bytes a state | a loss costs | verdict |
|---|---|---|---|
| Snapshots of the live fingerprints | 12 for each live state, each time | the whole group's work since the last | Built; the fallback. A wide job keeps a third to all of its states live, so it can afford about one. |
| Every level's fingerprints, copied | 12, and a frontier now and then | a few levels | Built; the default. |
| Every level's states | 14 to 176 | a level | More bytes on every variant measured. |
| Parity across members | 12 on the wire all the same | reading every survivor's log | It saves disk only. |
| Searching again from kept frontiers | none | the whole live window, by the whole group | On a wide job that is most of the job. |
| Logging the states that cross partitions, and replaying the lost ones | 2 to 9 cross members | the lost member's whole history, spread over its keepers | Not built: see the end. |

I expected a state to cost 0.7 to 2 µs, which would have made the copied log a matter of 5 to 10%. Most of the wide night costs 0.2
to 0.7 µs, on this machine and on the small ones, and that decided much of what follows.

## The figures

`group_bench`, 12 members, 3.5 ns a byte on the wire. The jobs take 2 to 5 s, so the least gap between checkpoints was scaled to 50 ms
and finding a loss to 70 ms. The runs of a row's set ran side by side, on a machine with a load of 15 to 55 on 32 cores. Each cell
lists its sets; the last was taken after frontiers were spaced by their size. All runs of a job gave one digest.

| job, ns a state | every level logged, over no log | then a loss at 90% | the default, over no log | then a loss at 90% |
|---|---|---|---|---|
| standby-replay, 9.2e7 states, 330 | 1.37, 1.27, 1.18 | 1.22, 1.19, 1.17 | 1.22, 1.07, 1.00 | 1.57, 1.93, 2.01 |
| credit-ring, 5.0e7, 550 | 1.54, 1.37, 1.32 | 1.02, 1.21, 1.24 | 1.08, 1.06, 1.13 | 2.13, 1.91, 2.05 |
| nccl-port-failover, 2.8e7, 650 | 1.19, 1.17 | 1.17, 1.12 | 1.06, 1.10 | 1.90, 1.22 |

On four real workers, rendezvous with 1.6e8 states (about 900 ns each) logged throughout. Destroying a worker with its disk at level 95 of 99
sent it back six levels, and it took 90.6 s beside a calm run's 77.1: 1.18 times.

So no design that I built meets both aims on a job with cheap states. The group therefore measures what logging costs it, and stops at
16%. A light job is then cheap when calm and pays for its first loss much as before. After that it keeps logging, since the time spent on
searching again is credited to the log. One account replaced the three copy policies and the fleet's rate of losses.

## What went wrong on the way

- **Half the cost was hashing.** Levels are kept encoded, so logging one meant decoding and hashing it again. On six real workers
  logging held the rounds up for 22% of the time (6d5c203). Keeping the fingerprint beside the skip mask, while memory is plentiful, made that
  12% (577436e).
- **A limit of 10% was a cliff.** The same job stopped logging a third of the way in, never saved enough for a snapshot, and lost 60 levels
  to one kill. Hence 16% for the log, and only 5% for snapshots, which buy far less.
- **Snapshots were priced too low,** at 2 ns a byte of memory. A job took two late ones that sent two thirds of what the log would have.
- **A full disk was worse than no log.** To make room for a new checkpoint, a member dropped the last sound one, and the new one did not fit
  either. With a kill every 6 s a job of 20 s went back to level 0 eight times and never ended. Now the old one goes only if a snapshot
  will fit in the room that other jobs leave.
- **Going back in place gained nothing that I could measure.** Against survivors that load everything from their own logs, five pairs took
  5.15 and 5.40, 5.39 and 5.07, 4.51 and 4.47, 5.03 and 4.59, 3.14 and 3.17 s. The bench's disks are memory, though, and a test shows that
  the group reads far less. It stays for real disks. Both ways exist, since a member short of memory needs the second.
- **Retired tables.** Reviving them on a rewind would mean reading nearly the whole log, since every segment spans most values of progress.
  Retiring a checkpoint late is simpler.

## Keepers

0.1.0 gave all of a member's copies to one neighbour, so that two losses mattered only if they were adjacent. But one keeper must then send a whole
share to the replacement, and on small machines a move runs at about 65 MB/s, bound by the receiver's kernel time. With eight keepers that take
over what they hold, nothing crosses the network before the search goes on. The price is that in a group of up to 17, almost any two disks
lost within a few seconds cost the search so far.

## Partitions

A fingerprint does not tell its state's projection, so a partition cannot be split without storing more bits. Having many from the start is
cheap where levels are wide. Nanoseconds a state on four members:

| job | 128 partitions | 512 | 2,048 |
|---|---|---|---|
| failover-ring, levels of 3e4 | 134 | 147 | 164 |
| standby-replay, 8e4 | 287 | 313 | 358 |
| shared-inbox, 5e5 | 353 | 350 | 339 |

So a job takes 256 to 1,024 by its width, and never starts again for more.

## The stall of 100 s after a growth

It was not reproduced, in two tries with smaller jobs on 0.1.0. What is now measured accounts for much of it. The fourth member had to take
a quarter of 7 GB alone while all waited, which at 65 MB/s is about 25 s. That build then priced the next move at a fifth of its real cost, and
a newcomer on unoptimised code looks slow, so a move back and forth again would make it 75 s. That part is inference. Moves for speed now wait four times as
long as the last load took, and a partition that goes back is not sent again. A large growth still stops the search for its bytes over 65 MB/s.

## What is left

- **Replay from logged crossings** is the one design that could meet both aims on light jobs, with a third of the bytes or less. A partition
  would be rebuilt by expanding it again from the states that entered it, with no barrier. It needs snapshots as well, for power cuts and for long jobs,
  another way for survivors to go back, and about a ninth of the job's time for each loss at eight keepers.
- **Growth in the background:** make a newcomer the keeper of what it is to own, and move once it has the copies.
- A log holds up to twice the live fingerprints, because a segment goes only when all of it is retired.
- A level that is both a checkpoint and a waypoint is written twice.
