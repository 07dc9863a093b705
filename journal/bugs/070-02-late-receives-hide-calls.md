# Late receives were searched only where a pool ran dry

State: fixed

**Found by** a tester of the analyses and a tester of the fabric (models). 0.6.0 has it too.

**How it showed.** A thread posts a receive, takes a notice and loads a flag. Another sets the flag, fences and looks for that notice. Both can miss the other, but `check` said `safe` in every engine, while `simulate` found the violation.
So it did where a post behind the receive outlives another thread's `reset`.

**Cause.** A job's first round commits each receive at once. The argument for leaving out the second covered only a notice that misses the receive. But the receive is a store, so it also holds back the thread's later posts, calls and signals.

**Fix.** `hiding_behind_stores` in `job/default_bounds.cc` names the threads behind whose stores something can be missed: a call on an end that another thread uses, a timer or a shared `arm`, or a post under the conditions by which
`merge/buffered_posts.cc` already refuses to take a post for a fence. Beside a fair goal, a send queue that two threads post to is enough. The receives of such a thread get the second round, those of a `recv` too.

It asks nothing about the order of statements. We first meant to demand that the call follows the receive with no fence between, and that a load follows. In a loop that nearly always holds, so it would have saved little, and been one more argument to get wrong.

**Cost.** Such variants get a second round. No example or benchmark protocol does that had none before: they give each end's notices and each send queue to one thread.

In fabric 8, most calls and posts that can be missed also begin with a store of their own, so the first round now finds many of these runs.

**Tests.** `test_a_job_has_late_receives_where_they_hide_something_though_none_is_missed`, on two new litmus files. For the whole kind, `LateReceives.AddNoRunWhereAJobDoesWithout` searches random variants in literal steps with and without late receives,
and demands that the job asks for them wherever they add a state of memory.
