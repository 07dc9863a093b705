# A variant that its parts prove safe ended as too large on two workers

State: fixed

**Found by** a tester of the workers and the scheduler, and a tester of the record of clients' requests (models).

**How it showed.** One worker gave `safe` by parts, and two gave "does not fit".

**Cause.** The search of the whole waited for the parts only in a group of one. In a larger group it ran on, filled the workers, and the scheduler threw the parts away with it.

**Fix.** The side search is deleted. A short search of the whole, each part, and the whole again if a part is not safe, are ordinary searches of the chain that `any` already used (`src/job/parts`).

**Cost.** The first 50,000 states are searched twice if a part is not safe, and each part goes through the scheduler's queue. In return a part has the whole group, where it had one thread. Not measured by itself.

**Test.** `test_parts_decide_a_job_whose_whole_does_not_fit` in `tests/cluster/test_chains.py`, and `tests/job/chain_test.cc`.
