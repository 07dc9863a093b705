# With a store near its limit, requests take a coordinator past 4 GiB

State: partly fixed; the rest: open

Found by a tester of the commands and the tools (a model).

**How it showed.** With the store at 96% of where it refuses jobs, 19,000 jobs queued and three users on five routes, the scheduler's coordinator, its etcd and its helpers took 6.0 GiB.
Without `/summary?by_tag` they took 3.7 GiB, and with an empty store 1.7 GiB.

**Cause.** `by_tag` had no bound, and each of eight readers held every value three times. Also, the budget in base/service_limits.h gives all 4 GiB to requests and helpers, and leaves out the records and the scheduler's texts.

**Fix.** `by_tag` is refused past 16 MiB of values. `report` no longer asks for it unless it has a manifest. The tester's run takes nine minutes, and was not repeated.

The budget now counts the records, the scheduler's texts, etcd, the requests and the helpers, and the compiler checks that they add up to at most 4 GiB. Three things make it fit:

- The helpers, and a trace that is being loaded, share one allowance: 512 MiB, and whatever the records and texts leave unused. They wait for it in turn.
- The records may take 1 GiB of the default quota, and not 2.
- Large writes are spaced out to 16 KiB on average, and not 64, since etcd keeps its last 15,000.

**Measured.** One run, with the store filled until 507 by 99,000 jobs with long tags, and the queue until 429 by 544 texts of 1 MB. Then 24 clients of four users asked for 50 s for checks of 30 MB,
the page of a long trace, reports, lists and a job with 100,000 parameters. The scheduler's coordinator, its etcd and its helpers peaked at 3,453 MiB of anonymous memory, and the scheduler stayed.

**Second fix.** The records that `assumptions` adds were saved however full the store was, and nothing had set their room aside. An unfinished job's weakenings now count among the records from its submission on.
One run each, at the default quota: 867 MiB of records, then jobs of 5,000 parameters with `assumptions` until a refusal, then others until 507, and then two workers.

| | such jobs taken | records at the end, of 1,024 MiB | the largest coordinator with its etcd and helpers, with no requests |
|---|---|---|---|
| before | 156 | 1,443 MiB | 1,497 MiB |
| after | 44 | 1,018 MiB | 1,116 MiB |

It costs this: a nearly full store refuses such jobs sooner, also if they would not have been `safe`. Test: `Store.RoomIsSetAsideForTheRecordsOfAJobsWeakeningsUntilItEnds`.

A tester of that fix (a model) got 507 while `ringcheck_store_bytes` stood at 18% of the quota, since only the refusal counted the room that is set aside. The metric and `/cluster` now count it too, and read 75% in the same case. The same test checks it.

**Left.** The budget does not count these, and neither was tried beside a full store:

- An unread trace that passes the limit on unread answers.
- etcd's keys past 150 MiB. That figure is an estimate.

Nor does it count readers' copies of a job whose parameters have many megabytes. [One run](service-new-concurrent-submissions-pass-quota.md) with those stayed under 3 GiB.

**Cost.** The limit on `by_tag`. The default quota holds half as many jobs, [which was weighed](../promises-of-0.4.0.md#the-stores-quota); a store with more opens, and needs a larger quota to take new ones. Beside a full store and a full queue, one helper runs at a time, and a page has less memory.
Each MiB that is saved at once takes 64 empty writes, and not 16.

**What failed.** Those were first sent one by one. A tester (a model) showed that a submission of 30 MB then got 504 on a disk whose syncs take 30 ms. Now 16 go at once, and share their syncs.

**Tests.** `test_a_summary_counts_a_bounded_number_of_bytes_by_tag`, which fails on the build before, `Store.RecordsTakeAnEighthOfTheQuotaHoweverWellTheyCompress`, `Store.TheEmptyWritesGoTogetherSoThatTheyShareTheirSyncs`, and tests/coordinator/allowance_test.cc.

No test is expected to fail for what is left, since it takes minutes and gigabytes to show.
