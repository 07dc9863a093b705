# Room for logs

This follows [keepers-and-going-back.md](keepers-and-going-back.md).

## The problem

The wide night ran on 32 small machines, with 7 GB of disk each, while one was destroyed every 95 s. Three losses sent a job back to
level 0, and others cost 35 to 150 levels. All of those jobs had stopped logging. There were four causes.

1. **Groups were sized for memory.** A state takes about 10 bytes there, and 24 to 48 in logs and copies. A disk is twice the memory,
   so it filled first. The job of 2.7e9 states had 11 workers, and its fingerprints alone, with their copies, take 65 GB.
2. **Growing freed nothing.** A file mixes partitions and went only when all its pieces had. One member's disk stood at 5.4 GB while
   its group grew from 5 to 14. Owners were chosen by time and keepers by count, so a new member also took few bytes.
3. **The limit of 16% on logging's time** stopped the logs of nine jobs in their first minute.
4. **The last sound checkpoint was given up too easily.** It went when any overflow met a full log, or to make room for a snapshot.
   The room that this freed was counted only once another thread had closed the files, so the snapshot could fail as well.

## What was chosen

| matter | chosen | passed over |
|---|---|---|
| Dead pieces | Compaction of one small file at a time, and only as room gets short. | Punching holes copies nothing, but the index and the quota would both have to know of holes. A file for each partition means up to 2,000 syncs a checkpoint. Neither was built. |
| A job's need | Twice its own logs, plus overflow, in 40% of the disks. That was to leave room for one job that is set aside. | The files' real sizes count a moved partition twice, so each growth would ask for the next. |
| Logging's time | Up to half. A calm, light job takes 18 to 37% longer than with no log. | No limit would be simpler, but one very slow disk would then set the pace of its group. |
| Who is set aside | The long job with the least service, and it loses its logs only to one with more. | By age, a job on 25 workers stops for an older one on 8, whose logs then push its own out. |

I also tried giving every long job at least two workers, for a copy. On small fleets that broke the equal shares of users, and starved a job in the
model. A job now asks for its second worker when its log fills a fifth of a disk.

A log that fills 60% of its disk makes the group even out. At first that was also judged while a checkpoint was being copied. The checkpoint
swelled the log, the move began the checkpoint again, and none finished for 25 levels. Neither that move nor one for speed now interrupts a checkpoint.

## The figures

Six jobs of 5.8e7 states in all ran on eight local workers of 400 MB. One was killed and its disk wiped every 9 s. The machine was busy, and each cell is one run.

| `--disk` | before | after (5444408) |
|---|---|---|
| 260 MB | 51 s; the largest job stopped logging, and went from level 179 back to 0 | 31 s; it logged throughout, and lost 15 and 23 levels |
| 160 MB, too small for the largest job | with a kill every 15 s, from level 138 back to 0 | 27 s; it stopped logging late, and lost 14 and 22 levels |

With 160 MB an early form still went back to level 0 once. That showed the fourth cause.

## On real machines

Two nights of f566d92 ran at once, on 32 small machines each. One was calm, and the other lost a worker every minute. These figures are from their
first four and a half minutes, before the largest jobs had grown.

- The four losses cost 5, 12, 29 and 55 levels, and none sent a job back to level 0. In each night one job stopped logging, once.
- **A calm night is much slower.** It found 3.7e9 states in its first 130 s, against 6.8e9 in 128 s of the rehearsal, where most jobs had stopped logging.
  The system's share of the processors rose from about 17% to 26%. Other changes and the second night may have had a part in that.
- **I was wrong that 40% leaves room for a job that is set aside.** Such a job held about 60% of a disk, not 40%. Of the calm night's 12
  that were set aside, 8 had lost their logs on two workers, and so their work, of up to 4e8 states each.

After 18 minutes the calm night had 16 of its 18 verdicts, where the whole night took 785 s before. The other had 15. In the logs that remained, which
leave out those of destroyed workers, no loss had sent a running job back to level 0, and no trace had needed a second search. Jobs that were set aside did
start again from level 0, in both nights.

## Where the idle third went

In the calm run on 32 machines, about 10 points of it were workers with nothing to do for 5 s at a time: moves, and waits for a place. Most of the rest is
waiting for the busiest member of a level. By their work alone, 12 members are 70 to 97% busy on most of the night's jobs.

One job was far worse, and it gave the night's last verdict. In rendezvous with 2.1e9 states, one partition had 17% of each level. The
sample that chooses a layout starts from the middle of a few runs, and there two states shared their projection with probability 0.0014. In the real
first levels it is 0.047.

Counting the first levels in every choice changed most layouts, and raised the bytes on the wire up to eightfold. So they now count
only when they show that half of the group would be idle. That job's estimate of imbalance is 2.6, and the next worst is 1.5. Its first 5.4e7
states take 4.3 s on 16 projected members, from 10.6 (5444408).

## What is left

- A job whose logs outgrow all the disks keeps its last sound checkpoint, but must pass the rest of its widest part between two losses.
- Retired fingerprints still stay until their whole segment is retired. They are counted in a job's need.
- A second loss before the first one's copies are made again still costs the search so far.
- A job that is set aside should compact its logs, and then give up its copies, before it loses its work. Starting fewer large jobs at once would waste less too.
- A fleet that has had no loss for a long time could go back to a limit of 16%, at the price of its first loss.
