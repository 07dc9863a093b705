# A killed `nightly` replaced a newer text's violation
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A paused coordinator saved the request of a killed run after a later run had ended. The old text had the
higher id, and `report` passed.

**Cause.** The job with the highest id replaced all others of its entry.

**Fix.** A job replaces only those up to the id in its key, which its run had seen. Two rivals both have a row, until the
next `nightly` replaces both.

That left a later run that changed nothing. It saved nothing, so the store could not tell it from one that came before the killed run. Now such a run sends one kept job
again, which the job log records as a *repeat*, and then reads the night. A job that replaces another carries the count of repeats that its run had seen, and is refused
with 412 if its run has had one since. A client that still lives reads the night again and goes on. A dead one cannot.

Two other ways were thought through and dropped. A limit on a request's age leaves a window. A placeholder job before each replacement needs no new record, but would show in every night's counts.

**Cost.** A `nightly` that is run again lists its night twice, and adds one small entry to the job log. Entries have a new optional list. Not measured.

**Test.** `test_a_job_that_is_saved_late_replaces_none_that_its_run_had_not_seen` and `test_a_held_request_replaces_what_a_later_run_kept_only_if_its_run_lives` in
tests/cluster/test_nights.py. The second was seen to fail without the fix. It holds a real client's request in a proxy, and replaces a test that made such a request up.
