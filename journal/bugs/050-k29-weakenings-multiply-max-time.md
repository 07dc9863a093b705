# Each weakening has its own `max_time`

State: partly fixed; the rest: open

Found by a reader of the lists of promises and known issues (a model). A job or ladder with `assumptions` takes many times its limit.

**Cause.** A weakening is a job of its own, with the first job's limits. Under `check`, those of a rung each get what its ladder had left.

**Fix.** The weakenings of a job, or of all rungs of a ladder, share one `max_time`. The scheduler keeps one account of what each has spent, and the store tells it of those that have ended. `check` takes them in turn.
They do not share the job's own time, since a job that had needed half of it would then learn nothing of any weaker fabric. Equal fixed parts would waste the time of the quick ones.
A hopeless weakening must not hide what the others break. So each is assured of an equal part of a quarter of the limit, and on a ladder or in `check` takes only half of what is left.

**What failed.** The first fix added what each spent to the time of every sibling, and left each rung a limit of its own. A tester (a model) saw two weakenings that break at once end with no search, since their siblings had spent the time.
A reader (a model) saw that work which a fault took was given back to only one of them.

**Cost.** Weakenings that each fitted in the limit, but do not together, now end `incomplete`. That is likeliest on the top rungs, after hopeless ones below. A job or ladder can take 2.25 times its limit.
A new scheduler does not count the weakenings of higher rungs that have ended against those of lower ones.

**Test.** `test_the_weakenings_of_its_rungs_share_a_second_limit`, `test_the_weakenings_of_a_job_or_ladder_share_one_limit`, and four tests of `Deadlines` on weakenings.
