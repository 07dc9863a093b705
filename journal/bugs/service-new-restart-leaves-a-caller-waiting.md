# A coordinator that started afresh could leave a caller waiting

State: fixed

Found by `test_a_later_disk_is_not_overwritten_by_two_old_ones_that_run`, in a whole CI at a load of about 140.

**How it showed.** The test never heard the advice to restore. Coordinator 0 had set its old disk aside, started afresh, and logged the right advice a second later.
The test ended 90.2 s after that restart, and its client waits 90 s for an answer. The later disk kept its data, and nothing was lost.

**Cause.** Before `exec`, the coordinator marked each open file to be closed, while its other threads went on accepting connections. A socket that was made after the marking stayed open
in the new process, which did not know of it. So its caller got neither an answer nor an end.

The record does not show that socket. But with four callers and 30 restarts of the same build, one call hung, and `ss` showed the new process holding its socket, with the request unread.

**Wrong guess.** That the same day's changes to the job log had broken the comparison of disks. They do not touch the restart.

**Fix.** The new process closes all that it inherits, other than the standard streams. A variable in its environment tells it that it follows a restart.

**Not changed.** A worker that starts afresh can likewise keep a socket whose handshake had not begun. That was read in the code, and not tested.

**Cost.** None.

**Test.** `test_a_coordinator_that_starts_afresh_answers_or_closes_each_connection` failed in 5 of 5 runs without the fix.
A first form, whose four callers each held one connection at a time, passed 20 restarts without it.
