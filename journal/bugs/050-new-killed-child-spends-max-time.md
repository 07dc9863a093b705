# The lost work of a killed child used up `max_time`

State: fixed

**Found by** a tester of [the fix of bug 81](050-81-pause-makes-a-night-pass.md) (a model).

**How it showed.** A search for fair cycles needed 98 s of its 100 s. Its process was killed after 78 s, and began again. The job ended `incomplete` with no recovery, and a night that expected that passed.

**Cause.** A child's time was charged as it ran, and stayed charged if it had to start again. That counts as no recovery.

**Fix.** That time is given back.

**Cost.** Such a job runs for longer by the clock. It was not measured.

**Test.** `test_the_time_of_a_killed_child_is_given_back`.
