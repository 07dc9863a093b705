# A killed `nightly` replaced a newer text's violation
State: partly fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A paused coordinator saved the request of a killed run after a later run had ended. The old text had the
higher id, and `report` passed.

**Cause.** The job with the highest id replaced all others of its entry.

**Fix.** A job replaces only those up to the id in its key, which its run had seen. Two rivals both have a row, until the
next `nightly` replaces both. If the later run changed nothing, and so saved nothing, the late job still replaces the one
that both had seen.

**Cost.** None.

**Test.** `test_a_job_that_is_saved_late_replaces_none_that_its_run_had_not_seen` in tests/cluster/test_nights.py.

**Expected to fail.** `test_a_job_that_is_saved_late_hides_no_violation_that_a_later_run_kept`, in the same file. It sends the late request itself. A coordinator now drops a request
whose client has gone, so a real one must have been past that check when the pause began, or have lost its client's close.
