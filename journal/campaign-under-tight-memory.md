# The campaign, after the rewrite

## The problem

The store, the scheduler, recovery, the trace walk and the memory limit were all rewritten, and the campaign still passed: 150 faults,
seed 101. That said little. Its workers had 1 GiB for narrow jobs, so nothing overflowed; nobody drained, revoked, reused or ran `nightly`;
and nothing measured memory or disk. The simulator's workers had no scratch disk at all.

So I listed the promises afresh from the docs, and added twelve checks and the clients that they need. Each fails on a doctored history.

## Choices

**Measure from outside.** The API's `memory_bytes` is the worker's own word. The gauge reads the kernel's peak, which misses nothing,
and samples the worker and its children together. For the disk it asks the node's own file system, because overflow files have no names
and a walk over folders is not atomic.

**When a cancel is held to 2 s.** It needs the coordinators, so some faults excuse it. Going by the record of faults would excuse nearly
every cancel in a storm, and separate machines have no such record. The readers already ask each coordinator ten times a second, so the
check applies when all of those were answered at once. That was 26 of 124 cancels in four runs, and the slowest took 0.18 s. The slowest
of all took 3.0 s.

**Restores stay out.** They give up jobs and void the load's token, so they would need an exception in half of the checks. `test_gate.py` has them.

## What it found

None of these was a wrong verdict. Each has a test that fails without its fix.

| fault | what happened | how I knew | fix |
|---|---|---|---|
| A worker is killed just after it starts a child. | The child had not yet asked to die with its parent. It stayed stopped for ever; or it would compile on, with nobody to limit its memory. | Seed 2, fault 88 | The child checks who its parent is, and is not stopped before that. |
| A disk is full for three seconds while a job overflows. | Both of the job's tries failed within 2.5 s, which means "does not fit". | The logs of seed 4. The run passed only because the other worker was out of service, so the job waited for it. | Workers report a disk that refuses writes within `--disk`. For two minutes such tries do not count. |
| Bits flip in overflow. | Each was a failed check of the search: two sent the job back to level 0, and four made it `incomplete`. | Reading the code for the new fault. In seed 4, 16 harmed files gave 4 such checks. | It is an ordinary rewind, up to three times at one level. |

For the full disk I also weighed a fixed wait before every second try. It needs no new report, but it delays every job that is really too
large, and a second fault at the wrong time defeats it. I did not build it.

One planted bug, `leavers-not-recalled`, survived 4,800 seeds. The new scheduler takes such a group apart after two minutes, which hid it.
Once the judge failed a night for that, seed 16,354 caught it. That is too rare for the table, so a scheduler test has it now.
Two other planted bugs no longer compiled or applied. The other 14 for the cluster were all caught.

## Tests that the rewrite changed

| old test | was it wrong for the new design? | is the new one as strict? |
|---|---|---|
| A doubt may differ between members (`Ledger`, `Shard`) | Yes. A doubt is now a function of the state, and part of the chain. | Stricter. `Threads.OnlyAShallowerDoubt…` pins its level. |
| `Tracing.ALossKeepsTheStepsAlreadyWalked` | Yes, the walk goes in hops. | No: it let the leader tell of its hop before it died. The other case is back. |
| The simulator's judge | Yes, a waypoint can be lost with a disk. | No: it accepted a checkpoint that failed, or a log that stopped, on any disk. Now a fault or a setting must explain them. |
| Finished jobs without a majority (API and dashboard) | Yes, only a majority knows of every revocation. | Yes. |
| `frame_test.cc` | Yes, TLS took the checksums' place. | There was none. A relay now flips every bit of a record, repeats it and drops it. |
| A saved cancel is never called refused | Yes, etcd now returns too soon to refuse anyone. | Yes. It still demands a refusal. |
| One disk refills two | Yes, that now needs the operator. | Stricter. |
| Entries under false keys | Only in demanding a refill. | No: the key after the last was gone, and no case kept the high-water mark. Both are back. |
| A job waits for absent workers | Yes, it waited for ever. | Yes, on both sides of the limit. |
| A light user's fair share, and `Shares.*` | Yes, users have no claim on spare workers. | No: nothing checked that users get equal parts of scarce ones. That is back. |
| Suspension counts as a recovery | Yes. | Yes: exactly none. |
| Lazy copies, and recomputing a share | Yes, both are gone. | They have counterparts for keepers. |

## Runs

All ran on one 32-core machine, at a load of 40 to 120. Memory and disk are each worker's, in MiB.

| seed | commit | workers, memory, disk | faults | outcome |
|---|---|---|---|---|
| 1 | ed74e52 | 4, 300, 500 | 30 of all kinds | held |
| 2 | ed74e52 | 3, 256, 300 | 90 of all kinds | **a child outlived its worker** |
| 3 | ed74e52 | 4, 256, 400 | 80 of workers | held |
| 4 | 13afb3d | 2, 256, 600 | 60 of overflowing workers | held, by luck |
| 5 | bb53074 | 4, 256, 200 | 130 of all kinds, two hogs | held |
| 6 | bb53074 | 2, 300, 500 | 110 of coordinators | held |
| 7 | 7dda261 | 5, 256, 120 | 150 of all kinds, four at once | void: the machine's own disk filled up, and cut the history short |
| 7 | ec05151 | 4, 256, 120 | the same | held |
| 8 | ec05151 | 6, 300, 1,500 | 110 of workers, jobs of up to 4e7 states | held |
| 10 | ec05151 | 2, 256, 300 | 20, with six hogs beside a wide job | held |
| 11 | ec05151 | 5, 1,024, 2,000 | 45 kills and pauses, one at a time | held |
| 12 | 746f4c7 | 5, 256, 250 | 130 of all kinds | held |

In these, no worker passed 96% of its memory. Hogs filled disks to the limit, and never past it. The simulator ran 27,500 fresh seeds on the way, and none failed.

In seed 11, a job was seen to search again 4.3 s after a lone crash (median of 21; 9 were over the target of 5 s), and 12.2 s after a
silence (6, none over 15 s). 0.1.0 had 2.0 and 8.2 s. The new group began within 1.9 s of 23 of the 25 kills. The rest of the time goes on repeating levels:
one job went back from level 329 to 162. The machine's load adds an unknown part.

## At ab563b5

| check | size | outcome |
|---|---|---|
| campaign, seed 9301 (4, 300, 500) and seed 9302 (4, 256, 250), three faults at once | 240 faults; 196 jobs; 2.1e8 states; 24,529 calls; 74 overflows | all 32 checks held; at most 96.1% of memory |
| `simulate_nights 6000001 4900` | 4,900 nights | none failed |

With three faults at once on four crowded workers, a crash cost a median of 8 s, and one job's count stood still for 221 s.

## What is left

- A disk that damages all overflow still ends the job, though other workers could run it. The scheduler should take that worker out.
- A disk that stays full for over two minutes ends a job as "does not fit", and the reason does not name the disk.
