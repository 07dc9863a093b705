# Kept reports can take a coordinator past its 4 GiB

State: open

Found by a tester of the service's fixes (a model).

**How it shows.** A night has 1,500 jobs with errors of 64 KiB. A token that may only read asks for its report with 42 different filters, and the coordinator then holds 4,349 MiB for good.

**Cause.** `NightReports` bounds the answers that it keeps by their number, and not by their bytes. No fix was attempted.

No test is expected to fail, since the tester's case takes three minutes and 5 GiB.
