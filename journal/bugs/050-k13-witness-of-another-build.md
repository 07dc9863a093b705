# A worker of another build was no witness against old disks

State: partly fixed; the rest: no fix possible

Found by a tester who listed the known bugs (a model).

**Cause.** Its link was closed before its bookmark was read.

**Fix.** The bookmark is judged first.

**Cost.** None.

**Second fix.** Such a worker showed its list of revoked workers only once it was upgraded. The list now follows the bookmark in the same frame, which every build reads. That costs its bytes at each dial.

**Left, with no fix.** Old disks serve [until some witness calls](store-new-images-that-no-disk-has-outlived.md). A worker of 0.6.0 never sends its list to another build, and no later coordinator can change that. A list of over 1 MiB also waits for the upgrade.

**Test.** `test_a_worker_of_another_build_is_a_witness_too`, and the case "another build" of `test_a_restore_from_an_old_disk_forgets_no_revocation_that_anyone_knows`.
`test_a_revocation_outlasts_all_three_disks_and_every_witness` is expected to fail.
