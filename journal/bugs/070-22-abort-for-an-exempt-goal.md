# An `abort for` an exempt goal became a plain `abort`

State: fixed

**Found by** a tester of the newest rules (a model).

**How it showed.** A false `stuck`, since any idle loop put it off.

**Cause.** A goal that constants exempt was dropped.

**Fix.** One that an `abort` names stays, and is never owed.

**Cost.** None.

**Tests.** `abort-for-a-goal-that-is-never-owed.ring`.
