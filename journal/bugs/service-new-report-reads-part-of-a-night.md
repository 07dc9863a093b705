# `GET /report` judges only part of a night whose `safe` jobs leave much unreached

State: fixed

Found by a developer (a model), who ran 0.3.0 and this release side by side on [each promise that had become weaker](../promises-of-0.4.0.md).

**How it showed.** Of 1,500 `safe` jobs with 100 unreached statements each, 849 are judged, and 651 are `unread`. With 40 such statements all are judged, as they are with 100 in 0.3.0.
The dashboard reads the same report. It does not show such a night as passed.

**Cause.** [The bound on a report's memory](service-new-kept-reports-fill-memory.md) holds for all of a night's results together, though the judge could take them a few at a time.

**Fix.** The jobs of the two nights are paired from their records, which are in memory. Their results are then read once, 8 MiB at a time, and only the rows are kept. Past 16 MiB of rows, each further one is abridged.

**What failed.** Keeping each list of unreached statements as text only moved the bound, and was taken out again.

**Cost.** Such a row lacks the ends of its texts and lists. `ringcheck report` gives them whole.

**Tests.** `test_a_report_judges_a_night_that_leaves_much_unreached` and `test_a_report_judges_every_job_in_a_bounded_number_of_bytes` in tests/cluster/test_api_limits.py. The second fails on the build before.
