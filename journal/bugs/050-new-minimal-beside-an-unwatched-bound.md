# A trace is `minimal` though more room gives a shorter one

State: fixed

Found by a tester of the fixes to the job's plan (a model). Its depth is 25, and 24 with a larger `unplaced`.

**Cause.** A default `unplaced` is not raised for writes that nothing reads, since it hides no violation. But on a queue pair whose steps are explicit, making room is a step.

**Fix.** A job that has a violation raises that bound too, up to the violation's depth. A violation used to start as `minimal`, and ten places could take that back. Now it starts in doubt, and only `judge_depths` in `src/job/shortest.cc` clears that, from what the searches left open.

It first did so for every such queue pair. A tester (a model) timed a variant at 26 s that had taken 0.7, and `test_a_long_trace_replays_on_the_smallest_worker` no longer ended in its 300 s. So it leaves out those whose writes are always pulled, where making room is no step.

**Cost.** One more search or several, for a violating variant whose unread writes fill such a queue. If they can fill any queue, it may end with the doubt `default_bound`. Not measured.

**Test.** `test_no_unwatched_bound_makes_a_minimal_trace_longer` in `tests/cli/test_open_runs.py`.
