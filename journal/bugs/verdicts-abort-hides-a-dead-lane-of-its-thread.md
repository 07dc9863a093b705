# A thread that is free to `abort` hides a dead lane of its own

State: open

Foreseen by the author of [an earlier fix](verdicts-live-ring-may-abort-beside-a-dead-one.md), and shown by a second reader (both models).

One service has a goal for each of two lanes. A fault kills one, and the service can then serve the other for ever, or choose an excused `abort`.
The answer is a false `safe`, also with `--small-steps`. Without the arm that aborts it is `stuck` at depth 2, and so is the like variant with a service for each lane.

**Cause.** `find_avoidable_aborts` in `src/language/passes/goals.cc` lets an `abort` give up every goal of its thread, if any `progress` lies ahead.

**Why it stays.** To keep only the goals that lie ahead in the code would not do: the dead lane's `progress` is still there, behind a guard that stays false.
The `abort` would have to be avoidable for one goal while its thread can still serve another. That was not built.

**Meanwhile.** Use a service for each lane, or make the `abort` certain.

**Test.** `test_the_freedom_to_abort_hides_no_dead_lane_of_the_same_thread` in `tests/known_issues/test_excuses.py`.
