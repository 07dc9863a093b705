# With a store near its limit, requests take a coordinator past 4 GiB

State: partly fixed

Found by a tester of the commands and the tools (a model).

**How it shows.** With the store at 96% of where it refuses jobs, 19,000 jobs queued and three users on five routes, the scheduler's coordinator, its etcd and its helpers took 6.0 GiB.
Without `/summary?by_tag` they took 3.7 GiB, and with an empty store 1.7 GiB.

**Cause.** `by_tag` had no bound, and each of eight readers held every value three times. Also, the budget in base/service_limits.h gives all 4 GiB to requests and helpers, and leaves out the records and the scheduler's texts.

**Fix.** `by_tag` is refused past 16 MiB of values. `report` no longer asks for it unless it has a manifest. The tester's run takes nine minutes, and was not repeated.

**Left.** The budget. The records can take 2 GiB and the scheduler 640 MiB, so helpers that all reach their limits beside a full store still pass 4 GiB. To close that, the helpers must share one allowance that
shrinks as the records grow. That was not attempted. Give such a coordinator 7 GiB.

**Cost.** The new limit.

**Test.** `test_a_summary_counts_a_bounded_number_of_bytes_by_tag`, which fails on the build before.

No test is expected to fail for what is left, since it takes nine minutes and 11 GiB to show.
