# A filtered report said that `nightly` was cut short
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** `GET /report?file=` had a row "not submitted" for a whole night.

**Cause.** The newest job of a run was sought among the filtered jobs. So a run that was cut short could also look whole.

**Fix.** It is looked up among all jobs.

**Cost.** `report` makes one more request for each user and run.

**Test.** `test_a_filter_does_not_cut_a_night_short` in tests/cluster/test_nights.py.
