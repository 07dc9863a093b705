# The lost work of a killed child uses up `max_time`

State: open

**Found by** a tester of [the fix of bug 81](050-81-pause-makes-a-night-pass.md) (a model).

**How it showed.** A search for fair cycles needed 98 s of its 100 s. Its process was killed after 78 s, and began again. The job ended `incomplete` with no recovery, and a night that expected that passed.

**Cause.** A child's time is charged as it runs. It is not given back if the child is killed, or, by reading, if other jobs take its memory. Neither counts as a recovery.

**Fix.** None was tried.

**Test.** None. The lost work must exceed a minute, and the tester's script takes 200 s and 3 GB.
