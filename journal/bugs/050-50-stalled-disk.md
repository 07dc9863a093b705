# One stalled disk and a clean restart stopped the cluster

State: fixed

Found by a tester of the job store (a model). No refusal said what to do.

**Cause.** A member counted as present if it answered a status call, which needs neither its disk nor its etcd. So workers vouched for nobody, and each round waited for the hung member.

**Fix.** Each coordinator probes its disk and its etcd, and says when one has hung for 6 s. Its peers then count it as away, which is safe since a partition looks the same. A hung etcd still counts as present while no other runs, because a cold round then kills it with no need of workers.

**Second fix.** The case still showed once on crowded cores. The watch counted silence only after etcd had answered the watch itself, which asks twice a second. So an etcd that hung just after it became ready was never noticed. The test had hidden that with a pause. Now any answer to the coordinator counts. One that has never answered is held to its peers' socket, from 30 s after its start; that has no test.
To count it as hung whenever two others run would not do: they would cut it off, and it answers no client until it has seen a majority.

**Cost.** One sync and two calls to etcd a second.

**Test.** `test_one_whose_etcd_hangs_is_as_absent_as_a_dead_one`. No test stalls a disk.
