# Workers and clients as witnesses of the disks

**The problem.** Three disks that go back to one backup look like a cluster that was moved. 0.4.0 served them, without the later jobs and with revoked tokens, while a worker that had run one of those jobs was connected.
[The proof that no coordinator can know](bugs/store-new-images-that-no-disk-has-outlived.md) stands. It dismissed other witnesses because they cannot be *sure*, but ending the silence needs only one that knows.

A second wish is related: with one coordinator away, [another that restarts](bugs/cluster-10-two-coordinators-wait-for-an-operator.md) should be vouched for by workers. That is [below](#vouching).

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

## Vouching

A is away, B has restarted and C runs. B and C may serve only if no acknowledged entry is on A and on B's lost future alone. Bookmarks cannot show that: they lag, and the worker that knows may be the one that is missing.
An accusation needs any witness, but a defence needs a witness that *must* have known.

**Something has to wait.** Let a cut part A and B from C and all workers. If A and B may save a job then, and A goes, and B returns as an image from the moment of the cut, then C and the workers see just what they see if A and B lost power at that moment.
So for each state of the cluster, either A and B wait for workers, or B and C wait for a person. A design only chooses where.

| option | why not, or why |
|---|---|
| Start B if it reaches the workers' bookmarks. | It loses the job above, to one bad disk. |
| A write that the third lacks waits for a panel of workers. This was the first design. | It covers two that crash at once. But one coordinator that fails together with the panel, as in a cut around its site, stops the other two. And workers are on the path of writes. |
| The same, but go on without the panel after a time, and note that on the disk. | An image from just before the note loses a job. A rare loss is worse than a rare wait. |
| Keep the proof in the machine's memory, outside the process. | No help after a power cut, or in a new container. |
| B and C agree that A is out, with no workers. | If C then goes and A returns, two sound coordinators wait for a person, every time. |
| **B cuts itself off from A, and needs C or a panel only to undo that.** | Chosen. The first fault waits for nobody. Only this was built. |

[The design page](../docs/design/coordinators.md#starting-on-the-workers-word) has the rules. The rounds did not change.

**The argument.** At most one disk is old. If it is not B's, B has merely been away, which Raft allows. So let it be B's, with tether n.

1. B cut its pipes to A before it wrote n. So the image has every vote and entry that B gave A until then.
2. B opens them only after C's disk or half of the panel has n's end, after a round, or on the operator's word. C's disk is sound, and shows neither the end nor another round. Any half of the panel meets any majority,
   and a worker that vouches has run ever since, and spoke to B's new process, so after the old one had died. The operator promises that no worker is out of reach. So B gave A nothing later.
3. So each entry that B has forgotten was acknowledged to C or came from B as a leader with only C to follow it, and each forgotten vote was for B or C. C holds all that such promises committed.
4. B speaks only to C. It cannot win without C's vote, nor help A to win. C as a leader may remember a longer log of B's, but has stepped down by the end of B's 3 s, unless A follows it; B's etcd then panics, which loses nothing.
5. Once a write has gone through B's etcd, B has every committed entry and the present term, and may end n.

A's tether once served in the place of B's, which [lost jobs](bugs/store-new-disk-returns-after-an-older-image.md). With a tether to nobody, B has spoken to nobody since, so its disk is current.

**Wrong guesses.** I began with a pact that both members sign, and a panel that is enrolled. One side can cut a link alone, and a panel needs to be told only of the end, so tying takes one write to one disk and no message.
A member that could not end its tether also kept all three from a cold round, since it counted as running. It now stops its etcd after 5 s.
Of three that got SIGTERM together, the first vanished 12 ms early, and the others tied themselves to each other, so it was no partner for either. One that is tied to nobody now stays in reach for 0.4 s more.

**Cost.** Each worker answers each coordinator's beat, with about 40 bytes a second. A coordinator that returns waits up to half a second more to be let in.
If C goes as A returns, B waits up to a second for its panel, and for `rejoin` if most of that has gone with C. That wait is new.

| in the campaign, with a third away | one restarts | both restart |
|---|---|---|
| SIGKILL | 4.2 s | 4.7 s |
| SIGTERM | 0.7 s | 4.4 s |
| power cut | 3.5 s | 4.5 s |

These are single runs under load on four cores, from the restart until both answer within a second. With five other clusters on those cores, the slowest took 14.8 s.

## Needless elections

A worker that was cut off from all had heard no scheduler for 7 s, and said so to the first coordinator that it reached again. That counted for 2 s, even once the worker was back with the scheduler.
Now the 7 s count only while it hears that coordinator, which is longer than a dial to the scheduler can hang, and it takes its word back at once.
