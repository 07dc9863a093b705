# `GET /report` judged only part of a night of ordinary violations

State: fixed

Found by a tester of the service's fixes (a model).

**How it showed.** Of 1,500 violations of a shipped example, 1,125 were judged. The answer said so. 0.3.0 judged all.

**Cause.** [The bound on a report's memory](service-new-kept-reports-fill-memory.md) counted each whole result. Two thirds of such a one is the list of statements that the search had not yet reached.

**Fix.** A job that is not `safe` loses its bounds, assumptions and coverage before it is counted, since the judge reads none of them.

**Not changed.** A job of the night before keeps its coverage, which is compared if it has become `safe`. So after such a night the comparison can still be partial, and `unread_before` says so.

**Cost.** None.

**Test.** `test_a_report_judges_a_night_that_leaves_much_unreached` in tests/cluster/test_api_limits.py.
I saw the new tests fail without the fix.
