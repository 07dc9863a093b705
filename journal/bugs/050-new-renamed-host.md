# A new host name let a worker escape its revocation

State: partly fixed; the rest: open

Found by a tester of the operator's tools (a model).

**Cause.** The host's name went into both the worker's id and its default name.

**Fix.** The folder notes the name that the machine first had, with its machine id and its network cards' addresses. While those are the same, the id follows from that first name, so the ids of 0.5.0 stay. The machine id alone would not do, since clones often share it.

**Second fix.** A moved folder got a new id, since its path is in the id too, and so did a renamed container with no card of its own. The note now also has the folder's last path, its device and inode, and the machine's boot. A folder with the same inode keeps its first path, unless the last one holds the secret again. A container keeps its first name if both the inode and the boot are the same.

A worker that is told that its id is revoked also marks its folder, and says so to each later scheduler, which turns it away under any id. It can only bar itself by that, so the word needs no signature, and it outlasts a new key too.

**What failed.** The first fix trusted a container's machine id, and a tester showed that clones then shared an id. On paper, a folder that remembers its former ids fails too: to revoke the worker from which an image was made would bar every machine that boots from it.

The second fix first gave a new id to a copy that came back to the first name and path, and took a symbolic link at the last path for a copy. A tester (a model) showed that both let a revoked worker in.

**Left.** A copy at a moved folder's first path shares its id, as does one that gets the inode of its deleted original. So does a clone with its image's machine id, if its worker starts before the machine has its own name: it looks like a machine that got a new card, and then a new name.

**Cost.** None measured. An image that is made of a revoked worker's folder gives only revoked workers. Two containers from one image could share an id, if the kernel gives one the very device and inode that the image's folder had in the same boot.

**Left, with no fix.** A worker is revoked while it is down, and so never hears of it. Its folder then moves to another file system, or its container is renamed while its machine restarts. It finds just what a copy of its folder, or a clone of its disk, would find, and those must get other ids. The name that it had stays barred.

**Test.** The two tests of `own_secret` in log_folder_test.cc, and `test_it_comes_back_only_when_the_operator_says_so`. Two more there, with `KnownIssue` in their names, are expected to fail: for the clone, and for the copy at a first path.
