# Jobs that searched their parts kept a tiny job waiting for two minutes

State: fixed

**Found by** a tester of the workers and the scheduler, and a tester of the record of clients' requests (models).

**How it showed.** With six such jobs on one worker, a job of one state stayed queued for 110 s.

**Cause.** While the parts were searched, the job's member did not run, so it could not obey `suspend`.

**Fix.** As for [the race of the parts](jobs-03-parts-lose-race.md), which has the cost: each part is an ordinary search.

**Test.** `test_the_search_of_a_part_is_the_search_that_the_scheduler_sees` in `tests/cluster/test_chains.py`.
