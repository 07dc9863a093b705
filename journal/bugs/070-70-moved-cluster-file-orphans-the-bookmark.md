# A moved `cluster.json` still lost its bookmark

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** The backup of a folder of `up` was started where it lay, with the same keys and ports. It served a command that had seen more: a job was gone, and a revoked token worked.

**Cause.** The [link to the last bookmark](050-43-new-hosts-orphan-bookmarks.md) was named by the authority's certificate, which `up` and `credentials` sign afresh each time. Its test had copied the file with no `up` between.

**Fix.** The link is named by the certificate's key. Reading for the same kind showed a second gap: a bookmark was taken over only by a path that had none. So a file that moved back, or the less used of two copies, showed an old one.
A later bookmark now replaces it, if a link back shows that its path is still this cluster's. Without that link, a path that has since been given to a running copy of the cluster would make a command shut the original.

**That fix broke a copy.** A tester of the store (a model) copied a stopped folder of `up`, saved a job in the copy, and went back to the original on the same ports. The command showed it the copy's bookmark, and shut it.
Nothing is now taken over between two folders of `up` that both still exist. Test: `test_a_copy_that_took_a_turn_on_the_same_ports_does_not_shut_its_original`.
The same tester found that the link of 0.7.0 was no longer read, which matters if the file moves with the upgrade. It is read again; only the tester's script shows that, since it needs that release.

**Not taken.** To name the bookmark itself by the key and the addresses is simpler. But a cluster that moves to new hosts, and whose old backup is then started on the old ones, would meet only the bookmark from before the move.

**Cost.** Two more links for each path. Reading the certificate takes a command well under a millisecond.

**Test.** `test_a_command_is_a_witness_though_its_cluster_file_has_moved`, in three ways.
