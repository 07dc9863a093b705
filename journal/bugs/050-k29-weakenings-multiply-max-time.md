# Each weakening has its own `max_time`

State: partly fixed; the rest: open

Found by a reader of the lists of promises and known issues (a model). A job or ladder with `assumptions` takes many times its limit.

**Cause.** A weakening is a job of its own, with the first job's limits. Under `check`, those of a rung each get what its ladder had left.

**Fix.** The weakenings of a job share one `max_time`. The scheduler charges what each spends to all of them. `check` takes them in turn, and lets each but the last have half of what is left.
They do not share the job's own time, since a job that had needed half of it would then learn nothing of any weaker fabric. Equal fixed parts would waste the time of the quick ones.

**Cost.** Weakenings that each fitted in the limit, but do not together, now end `incomplete`. A job can take twice its limit.

**Test.** `Deadlines.TheWeakeningsOfAJobShareOneLimit` and `test_the_weakenings_of_a_job_share_one_limit`.

**Left.** Each rung of a ladder has such a second limit. With one for the whole ladder, a hopeless weakening of the first rung would hide what breaks on every later one.

**A tester of this fix** (a model) saw once that two weakenings which break at once ended with no search, since their siblings had spent the time. `check` finds both, as it holds half of what is left back. By reading, work that a fault takes from one weakening stays charged to the others.
