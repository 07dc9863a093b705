# A new scheduler forgot that a worker was stopping

State: fixed

**Found by** a tester of the search (a model).

**How it showed.** The worker kept its job to the end of its notice, which counted as a crash.

**Cause.** It said goodbye only on the link of that moment.

**Fix.** It says so again after each hello. It also took any close of that link for its dismissal, and now waits to see whether the same scheduler still beats. The test then showed a third cause: a new scheduler dismissed it before it had adopted its job or heard of another worker.

**Cost.** A worker that has handed over its work can take 0.75 s more to end.

**Test.** `test_a_stopping_worker_tells_the_next_scheduler`.
