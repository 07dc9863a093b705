# `up` started a second copy of a coordinator that was starting afresh

State: fixed

Found by a tester who listed the known bugs (a model). `up` failed with "another coordinator is using", as it once had in CI, and `down` then missed the node.

**Cause.** A process has no command line during `execve`, and `LocalNode::running` took that for an end.

**Fix.** `running` waits until the command line is back or the process has ended, so every caller is right, `down` included. `await_end` is gone. Recording each process's start time was the other option, but folders of 0.5.0 have none.

**Cost.** None.

**Test.** `test_down_finds_a_node_that_is_executing_itself_afresh`.
