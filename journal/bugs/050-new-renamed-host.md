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

**Fourth fix.** A tester of the third (a model) revoked a container's first name while it ran under its second id. It stayed in, searched its own voided job again, and that `safe` stood and was reused. Only a `Hello` had looked at former ids, and only to refuse it.
The scheduler now keeps each registered worker's former ids, and `revoke` bars every id that came after a barred one. Those are in the job log like any other, so their results are void. Earlier ids are not barred, since clones of one volume share them.
A worker that is refused for a former id now marks its folder too. It had not, so a copy of that got in.

**Fifth fix.** A folder got a new id and no former one if its files moved into a new folder of the same file system, or went to another and returned at a new path. That looks like a copy of a deleted original, and we had feared to shut out the sound copies of a revoked template.
But both cases are on the revoked worker's own machine, which is what a revocation distrusts. So the former id now counts wherever the machine is the same and the last path no longer has the secret, which is one condition fewer.

**Sixth fix.** Three cases were left, and each came of a guess or of a fact that was not recorded.

| case | cause | fix |
|---|---|---|
| `revoke` missed the later ids of a worker that was no longer registered. | Only the scheduler's roster had former ids. | They are part of a worker's identity, so each result records them. The fold of the job log voids a `safe` if any is revoked, before or afterwards. The scheduler's list of lineages is gone. |
| A container's volume moved while the container was renamed. | It was taken for a machine from an image. | Without network cards of its own, nothing shows that this is another machine. So the last id always becomes a former one, which is one condition fewer. |
| A clone that started under its image's name shared its id. | The same name was taken for the same machine. | Other cards give another id, and the last becomes a former one. |

I had called the last impossible, since a repaired machine's id "must stay". It need not: a former id keeps it out just as well.
So revoking such a clone no longer bars its image or the other clones. It costs this: containers from an image that holds a used folder are revoked with the worker that used it.

**Left, with no fix.** A clone that starts under its image's name is revoked *with the image's worker*. Its folder sees the old name and other cards, as does that of a revoked machine whose card was replaced, and that one must stay out.
A container with its image's name, path and machine id sees only another boot, as after any restart, so it shares the id. Both err towards revoking, and an empty folder in the image avoids both.
A copy that is started while its original is still in place is a new worker, as is an emptied folder. The revoked name stays barred for both.
Results of 0.6.0 record no former ids. They are voided through those only while their worker is registered, or once it has a newer result.

**Cost.** None measured. An image that is made of a revoked worker's folder gives only revoked workers.

The third fix shuts out three sound workers, until their folders are emptied: a copy of a revoked worker's deleted folder on another file system of its machine, a container on a clone of a revoked one's volume, and a copy at a revoked one's first path. Since the fourth, their `safe`s are searched again too, and their folders are marked.
The saved list of workers gains up to four ids a worker, which older releases ignore.

**Test.** Those of `own_secret` in log_folder_test.cc, `test_it_comes_back_only_when_the_operator_says_so`, `test_one_that_was_revoked_while_it_was_down_stays_out_on_another_file_system`, and the two after that. For the sixth: `ClonesThatAreNamedLateHaveSecretsOfTheirOwn`, which was expected to fail, the test after it, `test_so_is_one_that_is_no_longer_registered` and `Voiding.RevokingAnIdVoidsWhatItsWorkerSearchedUnderLaterOnesBeforeOrAfterwards`.
