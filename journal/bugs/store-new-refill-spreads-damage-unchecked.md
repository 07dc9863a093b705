# A refill took the leader's flipped bit unchecked

State: fixed

Found by a tester of the job store's fixes (a model). One bit flipped in a trace on one disk. The other two machines were then replaced as the manual says, and the trace was gone for good.

**Cause.** The full check ran only if `etcd.kept/` held a replaced database. On an empty folder the snapshot came before the scrubber had linked etcd's first database, so the snapshot itself
counted as checked. Nor did `ready`, the manual's sign to discard the next disk, wait for any check.

**Fix.** A member that starts with no database puts an empty file in `etcd.kept/`. That outlasts a crash, and needs no other rule. While anything is kept there, the coordinator serves but is shown as
`catching up`, and its `ready` is false. The peers' own `ready`, which the gate goes by, is as before.

**Cost.** A replacement is ready only after one full read of the store. Not measured for a large store. Meanwhile its `/metrics` has no counts of jobs.

**Test.** `test_a_refilled_member_is_not_ready_until_it_has_checked_what_it_got` in `tests/cluster/test_damage.py`.
