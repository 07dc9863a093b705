# A restore under a new key erased the revocations of workers

State: partly fixed; the rest: no fix possible

Found by a tester of the job store (a model). The void `safe` stood again.

**Cause.** Lists were sealed with `coordinator.key`, and a holder's list with another seal was replaced in silence.

**Fix.** Lists have a key of their own, derived from that one, which each tenure records in the log. A restored log accepts the keys from before its restore. `credentials` could not keep the old key, as was proposed, since the steps delete that first. A list that still cannot be checked revokes nobody, or any reader could. But `troubles` names its workers, and if one has results, the list stays with its holder. At first only those were named, so a founding under a new key said nothing, as a tester showed.

**Cost.** Whoever has a copy of the store, and also a valid token or `worker.key`, can forge a list. That can revoke workers, but not let one in.

**Test.** `Store.ARestoredLogChecksTheListsOfItsOwnPastAndReportsOthers`, and `test_nor_does_a_restore_under_a_new_key_and_at_new_addresses`.

**Second fix.** Two testers (models) found that `revoke` refused a worker that the trouble named until it had joined, and that a restart dropped the trouble. Each coordinator now keeps its accusations in a file, written within 200 ms, and `revoke` takes an id that any of them has accused. Taking any id would hide a typing mistake. A list with more workers than the 16 that can be accused at once stays with its holder. Its cost was not measured. Test: `test_a_worker_that_a_strange_list_names_is_a_trouble_until_any_coordinator_revokes_it`.

**Third fix.** A founding under a new key, or such a restore from a backup of 0.5.0, still forgot revocations, since nothing in the new cluster can check the old list. But the seal only keeps a reader from revoking, and an administrator may revoke anyway. So the ids in a list that an administrator's command shows are now saved. That happens at their first command, with no step.
The first form saved the names too, and only after a restore. A tester (a model) showed that one path for two clusters then revoked a sound worker of the same name, and that a founding on the word of new keys still lost the list.
It costs this: whoever could forge a list under the old key, and get it to an administrator, revokes those workers in the new cluster too. Only the first 8,192 revocations of such a list are read. Test: `test_nor_does_a_founding_under_a_new_key`, which was expected to fail. The test of the trouble now shows its list with a user's token.

**Fourth fix.** A tester (a model) showed two ways in which the last copies of a list were erased. If the first command from an administrator's account had a user's token, the list was replaced. A user now gets it back until its ids are revoked here. And a founding on the word of new keys is no restore, so it raised no trouble; now any cluster does.
It costs this: such a user keeps no copy of the cluster's own list meanwhile, and a worker or user who brings another cluster's list raises a trouble in a cluster of `up` too. Test: `test_nor_does_a_founding_on_the_word_of_new_keys_if_a_users_token_comes_first`.

**Names, with no fix.** They must be revoked again by hand, which matters only if the worker has also lost its folder. A new cluster under a new key has no record of the old one, so it cannot tell its predecessor's list from that of another cluster with the same names. Addresses do not settle that, since a founding may change them, and every cluster of `up` has the same.
To obey the names was tried in the third fix, and voided a sound worker's `safe`s. `test_a_revoked_name_outlasts_a_founding_under_a_new_key` is expected to fail.

**Left, with no fix.** Only a user or a worker may still have the list, and no administrator. Take a true list under the lost key, and one that a reader has made up under any other. The new cluster has no record of the old key, so it must treat both alike, and to obey them lets any reader void every `safe` and bar the fleet. So that list stays a trouble, which names each id to revoke. A worker that had heard of its own revocation [stays out](050-new-renamed-host.md) all the same.
