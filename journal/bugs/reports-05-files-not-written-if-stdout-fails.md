# A failure of standard output lost the trace and the JUnit file
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** With `| head -1` or a full disk no file was written, and an old green report stayed in place.

**Cause.** SIGPIPE, or the first write that failed, ended the command, and the files came last.

**Fix.** Writing the files first would not do for a sweep, which prints as it goes. So a command that has a file to write,
and `submit`, goes on without standard output, and tells of the failure at its end. A closed stream is filled, so that no
socket gets its number. An existing JUnit or HTML report is replaced by a failing one as the command begins.

**Cost.** Such a command no longer ends early when its reader does.

**Test.** tests/cli/test_outputs.py, and `test_an_old_report_does_not_stand_for_a_run_that_failed` in
tests/cluster/test_nights.py.
