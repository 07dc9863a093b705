# A late request made a night that was cut short look whole
State: fixed

Found by a tester of the service (a model).

**How it showed.** One `nightly` was killed while its request was held up, and the next was cut short. Then the first request was saved, and `report` passed on a part of the night.

**Cause.** Only the run's newest job was asked whether more were to follow.

**Fix.** Each job now names the newest job that its `nightly` had seen, and a hash of all the night's keys. That was at first only the last key, which two nights can share, as another tester (a model) showed. A job with more to follow stays open until one with none ends the same
submission, or has seen it. `report`, the API and `nightly` share that rule. I first meant to refuse the late request, as [a replacement is](reports-new-killed-nightly-lands-late.md),
but two living runs of different texts could then have overtaken each other for ever.

**Cost.** Two more tags on each job. After two runs have overlapped, a report that is filtered by file may call a whole night cut short, until `nightly` next saves a job.

**Test.** `test_a_late_request_does_not_complete_another_runs_night` in tests/cluster/test_nights.py, which was seen to fail without the fix.
