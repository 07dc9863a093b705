# Tests that a better restore and former ids changed

| test | change | why |
|---|---|---|
| `test_old_disks_that_gave_way_to_a_wrecked_one_can_be_put_back` | Its cluster is first restored from a rebuilt disk. Its checks are as they were. | It needs a disk that cannot be restored. A young log [now replaces a wrecked database](../bugs/050-new-damaged-logs-lose-the-store.md), and one that begins at a snapshot does not. |
| the three tests of late jobs in `test_given_up.py` | They share their set-up, and damage the write of a key. | They took the key's last place in the log, which for an entry can be a read. That damaged no job. |
| `AWorkerKeepsItsSecretInAMovedFolderAndInARenamedContainer` | The moved folder is gone before its copy starts at the first path. | While both exist, the copy [has its own id, and the other as a former one](../bugs/050-new-renamed-host.md). `ACopyAtAMovedFoldersFirstPathHasAnotherSecret` demands both. |
| `Store.ARestoredLogChecksTheListsOfItsOwnPastAndReportsOthers` | Before the restore, the old key's list must revoke nobody. It need no longer be replaced. | [To replace it erased a revocation](../bugs/050-45-new-key-discards-revocations.md) after a founding on the word of new keys. |

A second reader (a model) agrees with all four rows, but found the last test slightly weaker than before. Its first list now raises the very trouble that a later check looks for, and any answer to that list passed.
The test now demands that the list itself comes back, and looks for the trouble of a worker that no list has named before. The reader has not seen that mending.
