# Two running coordinators refuse jobs if the second crash came with the first

State: open

Found by a tester who checked the clients' record (a model). Coordinators A and B are killed together, B returns, and C ran throughout.

**Cause.** B has no tether, since it never saw A go.

**Fix.** None that is safe. The proposal was that workers remember each coordinator's last start. But suppose that C is cut off for a moment, A and B save a job, both crash, and B returns from an image of a second earlier. That image has the same last start, and C and every worker have heard just what they hear in the harmless history. So they must act alike, and to serve would lose an acknowledged job to one bad disk. Any note that workers get after the acknowledgement leaves such a moment. [Something has to wait](../witnesses.md): other designs cover this very case, but move the wait to another fault. None was built. So the refusal stays, and it names `rejoin`.

**Cost.** None.

**Test.** `test_two_that_crash_at_the_same_moment_need_no_operator_though_one_stays_away` is expected to fail. [The earlier entry](cluster-10-two-coordinators-wait-for-an-operator.md) lists the other cases.
