# Checkpoints in proportion to the risk, as immutable runs

This replaces the designs of [logs-and-copies.md](logs-and-copies.md), [keepers-and-going-back.md](keepers-and-going-back.md) and
[room-for-logs.md](room-for-logs.md). [failure-domains.md](failure-domains.md) adds to it.

## The problem

0.2.0 logged and copied every level, so that a first loss at 90% of a job would cost little. On 24 small machines a calm night of 3.8e10
states took 2,564 s, and each worker wrote 88 GB. With logging switched off by two lines it took 1,231 s, but under 12 faults that build was
stopped at 2,360 s with a job still going back. So a calm night should pay nothing, and a failing one must still get on.

## Three forms on disk

All three choose their moments by Young and Daly's rule, and write only waypoints until then.

| form | a checkpoint writes | built at |
|---|---|---|
| The log | First a snapshot. From then on every level's fingerprints are logged, and survivors go back in place. | d2ca00e |
| Runs | The table entries that are not marked as saved, in the tables' order. | 8edc9ff |
| Whole images | All live entries, every time. | 8edc9ff, with `Share::base_of` made to refuse every earlier level |

The figures are projections by `group_bench`, from before the fabric's steps were pulled, when a state took 0.5 to 0.8 µs: 8 members, 12 million states, 100 µs a message and 14 ns a byte, with the group told to expect
a loss every 0.3 s and none coming. Each is one run on a machine with a load of 60, and calm repeats differ by 10 to 20%.

| job | form | calm, s | ready for losses, s | bytes sent a state | bytes written a state |
|---|---|---|---|---|---|
| standby-replay, wide | the log | 1.05 | 1.85 | 20.7 | 36.4 |
| | runs | 1.11 | 1.96 | 19.6 | 34.2 |
| | whole images | 1.11 | 2.07 | 24.1 | 44.1 |
| failback-arm, deeper | the log | 1.44 | 2.63 | 31.0 | 42.8 |
| | runs | 1.32 | 2.59 | 29.5 | 39.9 |
| | whole images | 1.58 | 3.66 | 66.3 | 123.2 |

Calm, the two jobs send 2.5 and 9.5 bytes a state, and write 2.9 and 3.3. With the losses really coming, few runs ended within two
minutes of processor. The two pairs that did took 18.7 and 18.9 s, and 24.3 and 25.0 s, with the log first.

So runs and the log are level in time, and runs move 5 to 7% fewer bytes. I kept runs because of what they delete: the recorder and its gaps,
snapshots as a second form, compaction, going back in place, late retirement, and fingerprints kept beside each level. `src/search` lost a tenth of its
lines. The log at d2ca00e also failed three of the tests of attrition and small disks, which I did not try to mend. Whole images would save only
the bit in each table entry, and cost three times the bytes on a job that forgets slowly.

The bit is what makes a run cheap. Every live table keeps changing until it is retired, so "the tables that changed" is all of them. A bucket had
spare bits beside its count, and an insertion does not touch them.

A file for each run means hundreds of syncs a checkpoint, which is why 0.2.0 mixed partitions in its files. Syncing 768 small files in turn took 6.1 and 0.77 s on
a busy disk, and 1.9 and 0.13 s when all their writes were started first.

**Runs do not serve as overflow or as moves,** though that was the plan. Overflow needs a run in exact key order with a filter, merged so that a probe reads
one block, and it is needed just when the disk has no room for checkpoints. A move that went through the disk would make a calm night write. Both use the
same pieces, and a partition that has overflowed is simply written whole.

## A wrong guess: half the gap between losses

A checkpoint's cost is mostly proportional to the work that it saves: a part c of it, from 0.3 to over 1 where a state takes under a microsecond.
The rule then gives an interval of 2cM, which a job under steady losses may never reach. So I first took a checkpoint at M/2 whatever it cost,
and counted a job's own rate from its first loss. With a loss every second and jobs of 1.3 and 1.9 s, that was far worse than doing nothing:

| mean seconds, of 5 or 6 seeds | no checkpoints | forced at M/2 |
|---|---|---|
| standby-replay | 1.8 | 7.9 |
| failback-arm | 3.8 | 7.3 |

The samples are small and their range is wide, but the cause is plain in the epochs. Checkpoints stretch the job, so it meets more losses. And one loss in
five came before the copies of the last had been made again, which sent it to level 0 all the same.

That regime is the real one. A job's length over its group's M does not depend on the group's size: it is the job's processor time times the rate for one
worker. At one loss a minute among 32 workers it is under 1 for all but two jobs of the wide night. So the plain rule stands, a byte is priced at 20 ns and
not 12, and a job insists only after four losses of its own. The copies after a loss are also spread over all members; they had all gone to the newcomer.

## What had leant on always having a checkpoint

- **Running out of room** sent a group back to its checkpoint, which now meant level 0. Taking back the open level is not enough, since one member
  can run out after the others have closed the level and dropped its frontier. Keeping that frontier would cost memory just when it is short. Instead a
  crowded group audits every level, and advances only after the audit.
- **A source dropped a partition once it had sent it.** A new leader in the middle of a move lost it. Sources now wait for word that it has arrived.
- **A silent member** was taken out after 8 s. I considered having survivors save their partitions in case it came back, but members can stand at two
  different levels. Waiting is simpler and loses nothing, so the search tells the scheduler what is at stake.

The simulator now fails a night that repeats a level before its first fault. With every fault switched off, 14 of 1,500 nights still went back, all with
workers of a few kilobytes. In those that I read, a level took a member from under two thirds full to full. So the rule leaves out nights of tight memory.

## The healthy workers that seemed unreachable

I could not reproduce that, and had no logs of it. Each of those workers wrote 34 MB a second on its only thread, with a tenth of its memory left for the
page cache, and the kernel blocks such a writer. That is my guess, and those writes are gone. Reading the code gave a second cause: a probe's answer waits
behind megabytes of copies on the same connection, and data on another lane did not count as a sign of life. It now does. Each worker also logs its longest
step, so the next stall will have a name.

## Not built

Replaying a lost member from its neighbours' logged messages would need no copies, and would cost one member's share of the job. But it must log from
level 0, before any risk is known.
