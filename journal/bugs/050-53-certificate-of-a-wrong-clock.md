# A certificate that was made under a wrong clock was kept

State: fixed

Found by a tester who reviewed the code (a model).

**Cause.** It was renewed after a year of the steady clock, whatever its dates.

**Fix.** Every 5 s, a new one is issued unless the clock is well inside the last one's dates.

**Cost.** None.

**Test.** `IssuedCertificate.IsKeptUntilTheClockLeavesItsDates`.
