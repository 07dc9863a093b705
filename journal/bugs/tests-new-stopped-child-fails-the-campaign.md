# The campaign's power cut failed by chance, and with it all of CI

State: fixed

**Found by** CI, once, on a commit that had passed the same test before.

**How it showed.** `test_the_store_survives_its_operator` ended with `Input/output error` on a coordinator's `etcd.log`. That hid the first error, which the
history kept: "a child outlived its node", in a power cut of all three coordinators 65 ms after they had become ready.

**Cause.** The test was wrong. It stops a node and its children, cuts the disk off, kills the node, and demands that the children die too. A coordinator had just
started a helper for a waiting submission, and the helper was stopped before it could ask the kernel to kill it with its parent. No program can act while it is stopped. Outside the
campaign the kernel would have woken it, as a member of an orphaned process group, but there the campaign adopts it, and is of the same session. The disk was then left without power, so its log could not be read.

**Fix.** After it has killed a node, the campaign lets that node's children run, and then demands as before that they end by themselves. It sends them no other
signal, and limits, timing, load and seed are unchanged. A disk gets its power back even if the fault fails.

**What failed.** I first suspected a busy `umount`. My first reproduction passed, since it ran outside the campaign's namespaces.

**Cost.** None.

**Test.** A script that stops a helper 2 ms after its birth, and then calls the campaign's `kill`, gave the same error before the change, and passed three times after it.

A tester (a model) confirmed that the old test was wrong. That tester also asked for a test that a helper dies with its coordinator, since the new `kill` no longer shows it: a helper that is let run ends by itself.
That test is `test_a_helper_at_work_dies_with_its_coordinator` in tests/cluster/test_api_limits.py. It stops a helper in the middle of its work, adopts it within the same session, and kills the coordinator.
I saw it fail without the helper's `prctl`.
