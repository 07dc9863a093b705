# A fault campaign that could fail

## The problem

The simulator runs the real state machines, but not etcd, sockets, files or the commands. The campaign had to cover those,
and its load had to run alone on a client machine while faults came from elsewhere. So it is three parts that share only a
history file: load, faults and checker. The checker needs no record of the faults, except to tell when there was no majority.

## Choices

**No search for a linearisation.** A job only moves forward (absent, saved, finished), so each promise is a rule about one call
and the first answer that showed the fact. That is one pass over the history, and a breach names the call.

**Namespaces, not proxies.** A proxy would need every address rewritten, and gives a clean close where a real cut gives
silence. A network namespace for each node cost about 40 lines, and the same `unshare` gave file systems that can be filled and
a process namespace that cleans up. I did not build the proxies. The price is that the disks are in memory and `fsync` is free.

## Wrong guesses

- **Disk faults that hit nothing.** In the first run, a worker's logs were often truncated or flipped while it had none. The
  notes in the history showed it: their text was empty. Those faults now wait for a member with over 64 KiB of log. Even so,
  a flipped piece is seldom loaded, because a copy or a later checkpoint serves. The workers' logs of the first 500 mixed
  and worker faults had "a piece of the log is missing or damaged" once. That path rests mostly on the simulator.
- **Recovery in 0.2 s.** I ended a recovery at the first rise in the job's count after the loss. The timelines showed a rise
  0.24 s after a kill and then nothing until 2.12 s: the surviving leader was reporting a level that had closed before the
  kill. Rises in the first 0.5 s no longer count. I had also assumed that the count falls on a rewind. It often stands still
  instead, so the figure includes some of the repeated work.
- **A recovery of 230 s.** The job had finished 0.25 s after the loss. Its submission had got no answer, so nobody asked
  about it until the end. The end of a job now comes from its `finished_at`.
- **Two workers died of SIGHUP.** Both were paused at the moment when the shell that had started the campaign exited. No
  other pause did that, and it has not happened in a session of its own.

## What it found

One flipped bit in etcd's database made a coordinator abort at every start: "cannot read log/000000002156". Two runs that
harmed only coordinators' disks hit it, at faults 28 and 8. 400 mixed faults had not, since they held only a few such flips. The
gate checks the write-ahead log, which has checksums, but the database has none. Reading the code showed two relatives: a bad
blob made that coordinator refuse its job for ever, and a bad note kept it from scheduling.

| option | verdict |
|---|---|
| etcd's `--experimental-initial-corrupt-check` | Not tried. It compares with a peer, so with two members it cannot say which is wrong. |
| Count the disk as damaged, and refill it | A refill copies the leader's database, bad values and all. One bad blob could then wipe a disk at every read. |
| Fetch the value from a peer, check it, and save it again | Chosen. The values never change, so that is always safe, and it mends all three copies. |

Refilling remains as the fallback for an entry that cannot be mended, such as one with a false key. Both failing seeds then
passed. Damage to the newest entry's key or to `token` is still not noticed.

A later round of 1,000 faults failed `results_never_change` in all four of its runs: in that build, a list and the job's own
route disagreed on `level_samples` of a cancelled job. The coordinator was fixed, the checker was left alone, and the same seeds
were run again.

That round, of 1,020 faults, found one more bug, in one of its 7,179 jobs. A cancel was saved, the coordinator's etcd went away
while it waited for the job to end, and the answer was 503, which promises that nothing was saved. It is now 504.

## Can it fail?

Each check fails on a doctored history. I also planted two bugs in the coordinator, once, in builds that were not kept:

| planted bug | faults | caught by |
|---|---|---|
| Reads skip the trip through Raft. | 24 | 54 stale answers, a finished job shown as running, 2 missing traces |
| A cold start ignores which log is best. | 2 | 4 acknowledged jobs lost and their ids used again; 8 other checks too |
