# Stating `depth` also bounded the receives

State: fixed

Found by a tester with protocols from the field (a model). A ring with no flow control was `safe` once its send queue had a size, as the guide advises.

**Cause.** A stated `depth` counted as a stated number of receives, so `notices` was not raised.

**Fix.** `notices` is raised unless it is itself stated.

**Source.** ibv_create_qp(3), in rdma-core at d9e66c23, sizes the two queues apart, by `max_send_wr` and `max_recv_wr`.

**Cost.** A variant that relied on that bound must now state `notices`. Eleven litmus files did. Without it, one that deadlocked for lack of receives is `safe` [with a caveat](050-new-silent-lack-of-receives.md), one that sends for ever ends `incomplete`, and one whose notices are refused is tried at each number of receives.

**Test.** `test_a_stated_send_queue_does_not_bound_the_receives`. In `test_first_wait.py`, `depth = 4` moved from the settings that bound the receives to those that do not. Other tests that meant `depth` as a number of receives now state `notices` too.
