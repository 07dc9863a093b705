# A group could not report `ownership` or `overrun`

State: fixed

**Found by** the tester of the clients' record (a model).

**How it showed.** On two or more threads or workers, the search failed its own checks four times and ended `incomplete`.

**Cause.** Two range checks of incoming messages took `stuck` for the last kind of violation.

**Fix.** Both compare with the table of names. The other range checks on what members exchange, of frames and lanes, are right.

**Cost.** None.

**Test.** `Threads.EveryKindOfViolationPassesBetweenThem`, which loops over that table.
