# A bare store was accepted under another coordinator's index

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** One coordinator's `etcd/` was restored in another's empty folder. The cluster then took no jobs, or ran for good without one member, and nothing said why. No job was lost.

**Cause.** Only the file `index` named a folder's owner, and it lies outside `etcd/`. etcd runs as the member that its log names.

**Fix.** A coordinator looks that member up in the database, and does not start on another's store. A second file `index` inside `etcd/` would have missed the backups that exist. A store whose log or database cannot be read still passes.

**Cost.** A start reads two records and a few pages more. That was not measured.

**Test.** `test_a_bare_store_is_refused_under_another_index`.
