# Kept reports can take a coordinator past its 4 GiB

State: fixed

Found by a tester of the service's fixes (a model).

**How it shows.** A night has 1,500 jobs with errors of 64 KiB. A token that may only read asks for its report with 42 different filters, and the coordinator then holds 4,349 MiB for good.

**Cause.** `NightReports` bounds the answers that it keeps by their number, and not by their bytes. Nothing counted the jobs that a report parsed either.

**Fix.** Kept reports have 16 MiB in all, and go once a newer one is made. A report [reads its results a few at a time](service-new-report-reads-part-of-a-night.md).
Two requests for one report at once now compute it once.

**The same kind.** Lists, waits and reports copied all their jobs' records before the first piece. A job that records an error may have parameters of many megabytes, so one `/wait` that named it 1,000 times
took gigabytes. Records are now copied 4 MiB at a time. Reports, the weakenings of a job from another build, and the replay that stands in for a lost result all compiled in the coordinator.
They now share one helper process, with the limits of a check. A batch of results keeps that helper for all its calls, which spares only time, and has no test of its own.

**Cost.** At first a report read only 64 MiB of each night, and [some ordinary nights did not fit](service-new-report-drops-ordinary-night.md).

**Tests.** `test_a_report_judges_every_job_in_a_bounded_number_of_bytes`, `test_a_wait_holds_few_copies_of_a_large_record` and `test_a_report_has_a_helper_compile_its_texts` in
tests/cluster/test_api_limits.py. Each fails on the build before. That a report is computed once has no test, since only a clock shows it.
