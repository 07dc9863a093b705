# `GET /report` judged only part of a night of ordinary violations

State: fixed

Found by a tester of the service's fixes (a model).

**How it showed.** Of 1,500 violations of a shipped example, 1,125 were judged. The answer said so. 0.3.0 judged all.

**Cause.** [The bound on a report's memory](service-new-kept-reports-fill-memory.md) counted each whole result. Two thirds of such a one is the list of statements that the search had not yet reached.

**Fix.** At first a job that is not `safe` lost what the judge does not read. Now [the bound is gone](service-new-report-reads-part-of-a-night.md).

**Cost.** None.

**Test.** `test_a_report_judges_a_night_that_leaves_much_unreached` in tests/cluster/test_api_limits.py.
I saw the new tests fail without the fix.
