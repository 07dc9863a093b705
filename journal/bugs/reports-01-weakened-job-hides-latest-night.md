# A weakened job hid the latest night
State: fixed

Found by a tester of the commands and the API (a model), and by a tester of the record of requests (a model).

**How it showed.** A job with `--assumptions` ended after noon, and from then on `report`, `GET /report` and `night=latest`
showed the night before. A violation of the new night passed.

**Cause.** "Latest" was the night of the highest id, in the coordinator and again in the command. Weakened jobs get new ids
and keep their parent's night.

**Fix.** One function of the coordinator counts jobs by night, and the latest is its greatest date. The command reads that
list from `/summary`. With no `night`, `GET /report` now takes the last night that passes its filters, as the command does. A
job that has a manifest's tag and no run no longer hides that manifest's runs.

**Cost.** One more walk of the index for a query; not measured.

**Test.** `test_a_weakened_job_does_not_bring_back_its_night` and `test_a_job_of_no_run_does_not_hide_a_manifest` in
tests/cluster/test_nights.py.
