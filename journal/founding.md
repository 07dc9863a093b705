# Founding a cluster

**The problem.** Three empty disks made a new cluster by themselves. After the loss of all three, that meant no jobs, no word of it, and revoked tokens that worked again. A first start and a start after that loss see the same
folders, so something outside them must differ.

| option | why not |
|---|---|
| Always a command. | It voids the administrator's token that was made a moment before, and every script that starts a cluster on one machine needs two more steps. |
| A flag of the coordinator. | It stays in the unit file, and founds again. |
| A permit among the keys that lasts an hour. | Disks can be lost within the hour, and real machines can take longer to set up. |
| A permit that is copied with the keys and then deleted. | `/etc/ringcheck` is read-only to the service, and whatever installed the file would put it back. |
| A command, and a word beside new keys that no copy carries. | Built. |

`ringcheck found` counts as a restore from nothing: tokens are void and ids go on from the clock. New keys have no earlier token or id, so their word voids nothing. It counts only if all three coordinators see that very file,
which keeps a word that was left on the administrator's machine from founding a cluster later.

**When the word is spent.** Two etcds can go on without the third, so it must be gone before the second starts. To spend it at the first start would lose it whenever a round is dropped, or etcd does not run at all.
To spend it once the cluster is ready would leave it on a coordinator that crashed meanwhile; the model's `kSpendWordLast` shows the second cluster. So one member starts, is seen to answer, and then the member with the word spends it and starts.

**What the model found.** With all three disks allowed to go, a copy of a log that had seen no leader started beside an original that had seen none either, and an empty disk. An exception for such logs allowed it, and is gone.

**Crashes in the first start.** I guessed that the time between spending the word and writing the log would not matter. With one to three random kills of any coordinators in the first two seconds, on a busy machine, 4 of 30 starts
asked for `found` again. But two disks that a first round has started, and that have never had a leader, prove that no cluster came of it, so the round is now repeated without a word. Then 1 of 60 asked, and none hung.
0.4.0 served in 40 of 40 such starts.

**Cost.** That, and on real machines one more command and a new administrator's token after it. Their ids have 13 digits from the start.
