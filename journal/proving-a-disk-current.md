# Restarts without the third coordinator, and restores

**The problem.** In 0.1.0 every start of etcd needed all three coordinators, so with one dead, a routine restart stopped the
cluster. The other way round, it refilled two lost disks from the third without asking, and took two failed starts for damage.

## The proof

A member whose log is exactly as etcd left it is only a slow member. The question is where to keep the reading that shows it.

| where | outcome in the model |
|---|---|
| A clean-stop mark on the disk. | Loses a job: the usual way to make a backup is to stop cleanly and copy the folder, mark and all. |
| With both peers. | Loses a job: B rejoins A while C is cut off, they save it, A dies, B is put back, and C vouches. C cannot tell this from the harmless case, so no protocol can fix it. |
| With one peer, fetched when it is needed. | Loses a job: a round starts B without it, and it is still there for the backup. |
| With one peer, and taken away before any order is obeyed. | Holds, once a cold round's stop also voids the proof. Otherwise the member that must stay down starts, and joins one that went back. |

All four losing designs stay in `gate_test.cc` as mutants. The price of one peer is that a coordinator which stops first, and
whose chosen peer then dies, needs `ringcheck rejoin`.

| bounds of the model | states | time |
|---|---|---|
| 3 terms, 2 faults, one member keeps proofs (CI) | 1,081,156 | 4 s |
| the same, all three keep proofs | 3,514,679 | 14 s |
| 3 terms, 3 faults, one member | 4,680,721 | 20 s |
| a restore, then a lost disk returns: 5 terms, 2 faults (CI) | 1,614,390 | 7 s |

The model leaves out damaged disks, failing etcds and `rejoin`. My first version never ended, because a restore that is dropped
and repeated counts upward without any fault.

## The restore

The third disk cannot know which ids and revocations it missed. A fixed jump in ids fails when the same backup is restored
twice, so ids go on from the clock. Tokens are all void, since any of them may have been revoked. The word is a file in the
folder and not an API call, because a coordinator without a majority cannot tell whether an administrator's token was revoked.

Two things that I had not planned:

- A lost disk can turn up again, with a later term than the restored log, and win an election. So disks carry the time of the
  last restore.
- At first the word was used up when the source started. An empty partner that asks for the members while the source is still
  replaying its log fails with "member count is unequal", and the gate then waited for a second word. The word now stands
  until the coordinator is ready.

## The 92 s without a majority

[last-check.md](last-check.md) guessed right. I filled coordinator 0's disk, emptied coordinator 2's, started all three, and
freed the space 6 s later. 0.1.0 had no majority for another 86 s: two failed starts counted as damage, that made two lost disks,
and the verdict lapsed after 90 s. Now the same run has a majority before the space is freed.

Reading etcd's messages would tell some causes apart, but not those that nobody has listed. A control run asks the question
itself: does this program, on this disk, work without this data? It must also report version 3.4, since another version can
run well and still refuse sound data.
