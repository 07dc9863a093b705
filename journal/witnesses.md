# Workers and clients as witnesses of the disks

**The problem.** Three disks that go back to one backup look like a cluster that was moved. 0.4.0 served them, without the later jobs and with revoked tokens, while a worker that had run one of those jobs was connected.
[The proof that no coordinator can know](bugs/store-new-images-that-no-disk-has-outlived.md) stands. It dismissed other witnesses because they cannot be *sure*, but ending the silence needs only one that knows.

A second wish is related: with one coordinator away, [another that restarts](bugs/cluster-10-two-coordinators-wait-for-an-operator.md) should be vouched for by workers. That is designed below, and not built.

## Accusing

Only the last option of each table was built. The others were worked through on paper.

| what a witness holds | why not |
|---|---|
| Raft's index, as the coordinators' own sightings do | It grows in an idle cluster, so the old disks pass it within minutes. |
| the length of the job log | The new history passes it too, after a few jobs. A client may come back a day later. |
| length and id, unsigned | Any reader could stop the cluster with one header. |
| a signed *bookmark*: first entry, last restore, number and id | |

| what a coordinator does about it | why not |
|---|---|
| It voids the tokens and goes on. | The later disks may still exist, as when the wrong snapshot was mounted. Going on makes them the stale ones. |
| It appends "halted" to the log, and `restore` appends the end of that. | No disk is fenced, so a later disk that turns up could outvote the restored log. |
| It notes `outlived` on its disk and stops etcd. | |

The gate gains one note and two conditions: such a disk forces a cold round, and in that no log counts as complete. Refusals, the choice of the best disk and the fencing are those of any restore.

**No lock for good.**

| who shows a bookmark | what happens |
|---|---|
| one that sends nonsense, or has other keys | The signature fails. It gets a good one. |
| one from an earlier cluster with the same keys | The founding counts as a restore, so it is ignored. One from a *later* cluster [counts](bugs/store-new-old-disks-after-a-founding.md). |
| one from before a deliberate `restore` or a lost entry | Its restore is older, so it is ignored. |
| one from a restore with a clock far ahead | No restore could come after it, so it is ignored. |
| one that saw the old machines start once more after the copy for a move | Tenures and jumps of ids move no bookmark. |
| a client of a copy that runs beside its original | A client keeps one for each cluster file and set of addresses. |
| a worker that is carried from such a copy to the original, with its folder | The original stops, and names the worker in its log. One `restore` ends it, and costs the tokens. |

A holder cannot compare bookmarks, and gets a new one only once its own was found in the log. So a worker keeps its evidence while the later disks are fetched.

**A wrong guess.** I expected `restore` to work as it was. But a coordinator that has served has an index, and 0.4.0 ended it with "start it again". Now that is the usual case, so it executes itself afresh.

**Cost.** One HMAC to check and one to sign for each worker, second and coordinator, and two of each for a request. A worker writes about 100 bytes, unsynced, in each second in which the log has grown. None of this was measured.

**Left.** Between the start of the old disks and the first witness, they serve. A running worker dials twice a second, so it is usually heard before the gate opens. A worker lags by a second, and by what a power cut takes from its page cache.
The dashboard keeps no bookmark. A worker of another build is turned away before it shows one.

## Vouching (not built)

A is away, B has restarted and C runs. B and C may serve only if no acknowledged entry is on A and on B's lost future alone. Bookmarks as they are cannot show that: they lag, and the worker that knows may be the one that is missing.
An accusation needs any witness, but a defence needs a witness that *must* have known.

1. The log names a *panel* of three workers in different failure domains. A new panel takes effect once all three coordinators hold that entry, or two of the old panel have noted it. So C knows the panel, or finds one of its members that names the next.
2. An entry is acknowledged once all three coordinators have vouched for it, or two of them and two of the panel have its bookmark in memory. A calm cluster pays nothing but the wait for the third, cut off after some milliseconds.
   With no panel in reach, the two coordinators first save "no panel" on the old panel or all three disks, or else refuse; the brief's promise must win here, so this step needs the most thought.
3. B asks two of the panel for their bookmarks, with a nonce. A worker answers only if it has run since it joined the panel, for its disk could be old too. If B's mark or C's reaches both, no acknowledged entry is missing.
4. That stands in for the operator's word in `rejoin`, and the bars of `rejoin.h` stay. Unlike that word it allows a B that went back a little, so B may have forgotten a vote or an entry that A counted.
   C must therefore first be fenced from A, and lead a new term, as in a warm round.

Steps 2 and 4 are the work: the first puts workers on the path of a write, and the second needs the gate's model. The bookmark, its signature, its place in `Beat` and the test of the log against it are ready for them.
