# A scheduler that no worker could reach kept its office

State: fixed

Found by a tester of the cluster (a model). With the workers cut from the scheduling coordinator alone, no job ran for as long as
the cut lasted.

**Cause.** Office followed the coordinators' view of each other, and nobody looked at the workers.

**Fix.** A worker that has heard no scheduler for 7 s answers the beats of the other coordinators. One that gets more such answers
than the scheduler has workers claims the next token. Counting open links was considered and dropped, since a link to a machine
that has lost power stays open for minutes.

**Cost.** None.

**Test.** `test_a_scheduler_that_no_worker_reaches_is_replaced`.
