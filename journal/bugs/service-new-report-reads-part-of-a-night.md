# `GET /report` judges only part of a night whose `safe` jobs leave much unreached

State: partly fixed

Found by a developer (a model), who ran 0.3.0 and this release side by side on [each promise that had become weaker](../promises-of-0.4.0.md).

**How it shows.** Of 1,500 `safe` jobs with 100 unreached statements each, 849 are judged, and 651 are `unread`. With 40 such statements all are judged, as they are with 100 in 0.3.0.
The dashboard reads the same report. It does not show such a night as passed.

**Cause.** [The bound on a report's memory](service-new-kept-reports-fill-memory.md) holds for all of a night's results together, though the judge could take them a few at a time.

**Fix.** Nearly all of that memory was the lists of unreached statements, at five values for each. A report now keeps each list as text, and parses one only when it differs from the night before.
Judging a few jobs at a time was not chosen, since each would have to be read twice.

**Not changed.** The bound stays. By the sizes, 1,500 jobs reach it with about 900 unreached statements each; that was not measured. `ringcheck report` has no such bound.

**Cost.** None.

**Test.** `test_a_report_judges_a_night_that_leaves_much_unreached` in tests/cluster/test_api_limits.py. The build before leaves 37 of its 200 `safe` jobs unread.

**Expected to fail.** `test_a_report_judges_a_night_however_large_its_results` in tests/cluster/test_known_issues.py shows the bound.
