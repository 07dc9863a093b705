# Ctrl-C in `up` left nodes that `down` missed

State: fixed

Found by a tester of the job store (a model).

**Cause.** The pids were saved only after all nodes had started.

**Fix.** A new process waits on a socket until its pid is saved, and ends if `up` goes away first. Blocking signals, as proposed, would not have covered SIGKILL or a full disk.

**Cost.** None.

**Test.** `test_an_up_that_is_cut_short_leaves_no_node_that_down_misses`.
