# A restore never ended if the store was slow to open

State: fixed

Found by a tester of the operator's tools (a model). The empty partner gave up, a new round killed the source's etcd, and so on for ever.

**Cause.** An empty etcd asks a peer for `/members` and waits 10 s (`etcdserver/cluster_util.go` in 3.4.23), and the round started it at once.

**Fix.** Before any partner that must be refilled, in a cold round too, the round waits until the first member gives that very answer. The 20 s for reading a stopped member's log
were a limit of the same kind, and now double when they run out.

**Cost.** None for a store that opens quickly. A source that hangs for ever is no longer restarted by the gate.

**Tests.** `GateRound.StartsAnEmptyPartnerOnlyOnceTheSourceHasOpenedItsStore` and `test_a_restore_waits_for_a_store_that_is_slow_to_open`. The doubling has no test.
