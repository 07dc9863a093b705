# Jobs as an append-only log, indexed in memory

**The problem.** Any coordinator must answer within 1 s over 100,000 jobs, so each needs an index in memory, and needs to
know that the index is complete. In etcd 3.4.23 watches can lose events, revisions can go back, and even linearizable reads
can be stale.

**Options.** Only the last was built.

1. A key for each job and result, followed by a watch. One lost event would hide a job until the next restart.
2. The same keys, polled by revision. That walks every key at each poll.
3. Numbered entries, each written only if its number is free. A gap cannot go unnoticed, and one rule gives unique keys,
   one result for each job, reuse and fencing, since a writer has seen everything before its entry.

The price of the third is that writers take turns, and that a start reads the whole log. Results are therefore saved in
batches. Fresh reads go through Raft as a transaction that deletes a key which never exists: etcd logs anything but pure
reads (`isTxnReadonly` in `etcdserver/v3_server.go`), and such a delete makes no revision.

**Measured** with `bench/coordinator`, on 32 cores with a load average of 30 to 60 from other work. 1,500 jobs were really
searched and the rest reused their results, so the store was far smaller than a real year's.

| what | figure |
|---|---|
| 300 new jobs in one request | medians of 0.27 to 0.66 s over six runs; slowest request 1.2 s. Checking the variants is about 0.1 s of it. |
| store, with distinct texts and 53% traces | 5.2 KB a job, which projects to 0.6 GB for 110,000 |
| 110,000 jobs and 1,000 workers: a page of 100, a summary, the workers | 0.04, 0.04 and 0.02 s |
| a page of 1,000 results; `status`; `report` | 0.23, 0.08 and 0.43 s |
| a restart with 110,000 jobs in 11,327 entries; an empty replacement | 4.4 s; 9.2 s |

**Found by rereading, not by a test.**

- Notes and the roster are the only values that are overwritten. A write that timed out could commit after its successor and
  bring back the older value. They now carry a serial, which the transaction compares.
- 20,000 queued jobs of 1 MiB each would have exhausted the memory of each scheduler in turn. The queue now bounds its text.
