# `progress(NAME)` did not serve the thread of that name

State: fixed

**Found by** a tester of the newest rules (a model).

**How it showed.** A correct standby was `stuck`, and `abort for` that name was refused.

**Cause.** One name made two goals.

**Fix.** A plain `progress` gets its thread's name wherever a statement uses that name.

**Cost.** None.

**Tests.** `progress-in-the-name-of-a-thread.ring`.
