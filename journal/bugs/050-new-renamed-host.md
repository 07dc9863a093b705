# A new host name let a worker escape its revocation

State: partly fixed; the rest: no fix possible

Found by a tester of the operator's tools (a model).

**Cause.** The host's name went into both the worker's id and its default name.

**Fix.** The folder notes the name that the machine first had, with its machine id and its network cards' addresses. While those are the same, the id follows from that first name, so the ids of 0.5.0 stay. The machine id alone would not do, since clones often share it.

**Second fix.** A moved folder got a new id, since its path is in the id too, and so did a renamed container with no card of its own. The note now also has the folder's last path, its device and inode, and the machine's boot. A folder with the same inode keeps its first path, unless the last one holds the secret again. A container keeps its first name if both the inode and the boot are the same.

A worker that is told that its id is revoked also marks its folder, and says so to each later scheduler, which turns it away under any id. It can only bar itself by that, so the word needs no signature, and it outlasts a new key too.

**What failed.** The first fix trusted a container's machine id, and a tester showed that clones then shared an id. On paper, a folder that remembers its former ids fails too: to revoke the worker from which an image was made would bar every machine that boots from it.

The second fix first gave a new id to a copy that came back to the first name and path, and took a symbolic link at the last path for a copy. A tester (a model) showed that both let a revoked worker in.

**Third fix.** A worker that was revoked while it was down never hears of it. If its folder then moved to another file system, or its container was renamed while its machine restarted, it found just what a copy or a clone would find, and those must get other ids.
I had taken that for a proof that no fix exists. But it can have a new id and still stay out: the note keeps its *former* ids, and the scheduler turns it away if one is revoked. It keeps one only where it cannot tell a move from a copy:

| it finds | the former id counts if |
|---|---|
| another path and device | The machine is the same, and the last path no longer has the secret. |
| another name and boot, and no marks | The inode and its time of birth are the same. |
| its first path, after a move | The last path still has the secret. Both folders used to share an id. |

So a machine that boots from an image has no former id, if it has a card of its own. An inode now counts together with its time of birth, so a copy that gets the number of its deleted original has another id.

**Left, with no fix.** A clone with its image's machine id shares its id, if its worker starts before the machine has its own name. Its folder sees another card under the old name, and later a new name. So does that of a machine which was repaired and later renamed, whose id must stay. A new id at the renaming would come too late, since the clone has by then worked under the shared one, and to revoke its name bars that.
A copy that is started while its original is still in place is a new worker, as is an emptied folder. The revoked name stays barred for both.

**Cost.** None measured. An image that is made of a revoked worker's folder gives only revoked workers.

The third fix shuts out two sound workers, until their folders are emptied: a copy of a revoked worker's deleted folder on another file system of its machine, and a container on a clone of a revoked one's volume. If the former id is revoked later, the worker is turned away only when it next registers, and its results stand.

**Test.** Those of `own_secret` in log_folder_test.cc, `test_it_comes_back_only_when_the_operator_says_so`, and `test_one_that_was_revoked_while_it_was_down_stays_out_on_another_file_system`. `KnownIssueACloneThatIsNamedLateHasAnotherSecret` is expected to fail.
