# A full queue and a flood of requests caused elections

State: fixed

Found by a tester of the service (a model).

**How it showed.** With 20,000 jobs queued, each coordinator on one core, and two users on all routes at once, there were 3 to 7 elections a minute. The scheduler's coordinator seemed unreachable for up to 12 s.

**Cause.** There were two.

- All calls between coordinators shared 12 threads, and a call that had been given up was still carried out. Questions to a busy scheduler piled up in front of heartbeats and reads of the log.
- The list of live jobs has megabytes, and was written and parsed on the one thread that carries all links, etcd's too.

**Fix.** Each kind of call has its own threads, a call that has waited past its caller's time is dropped, and answers are written and parsed off that thread.

**Measured** in floods of 45 s on a busy machine: 3 elections before, and 3 with the first cause alone mended, though the silences were down to 3 s. With both, two runs had no election and no silence. The second fix was not tried alone.

**Not changed.** Under that flood `/workers` and `/drain` still mostly get 503, since the scheduler copies every job's state for each answer.

**Cost.** Eight more threads.

**Test.** `PeerPort.CallsThatPileUpHoldUpNoOtherKindAndAreDroppedOnceGivenUp` covers the first cause. The second shows only as time, and has no test but that flood.
