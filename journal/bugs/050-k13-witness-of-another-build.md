# A worker of another build was no witness against old disks

State: partly fixed; the rest: open

Found by a tester who listed the known bugs (a model).

**Cause.** Its link was closed before its bookmark was read.

**Fix.** The bookmark is judged first.

**Cost.** None.

**Left.** Old disks serve until some witness calls. Such a worker shows its list of revoked workers only once it is upgraded.

**Test.** `test_a_worker_of_another_build_is_a_witness_too`.
`test_a_revocation_outlasts_all_three_disks_and_every_witness` is expected to fail.
