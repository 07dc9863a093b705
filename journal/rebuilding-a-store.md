# Rebuilding a damaged store

## The problem

Four fixes had left [a list of cases](bugs/050-new-damaged-logs-lose-the-store.md) in which damage cost more than the damaged item. There were two ways to rebuild: a new log for a sound database, and a new database from a whole log.
The gate ranked disks by what each way would keep, and followed links through all three logs for that. Every tester found one more combination.

## What was chosen

Entries have checksums and name each other, and a blob's name is its hash. So the store needs none of etcd's structure: one rebuild finds the values by their bytes, in both files, and writes a new database. The disk that went furthest is the source, and the others fill its gaps.

The only hard part is that etcd's log also holds entries that lost the race for their place. `store/remains.h` has the three ways to know a winner.

| option | why not |
|---|---|
| Write all values into a new log, and let etcd apply it. | etcd reads its whole log into memory, and a store may have 8 GiB. |
| Put them into a second etcd, and take its database. | That has other members, is ended by SIGKILL before its last writes, and takes a round trip in base64 for each batch. Writing the file takes 80 lines. |
| Keep a sound lagging disk as the source, and raise its mark to that of a damaged one. | Its etcd would also apply its own uncommitted entries, which the other disk's may contradict. |
| Send all three disks' files to the source. | It needs three times the room. |
| Take the only sound entry for a place, with no proof that it won. | A rival's job may have had the same id, and its result would go to this one. |

## Costs

- Two ways to rebuild and the ranking by links are gone, but the coordinator is no smaller for it: reading by bytes and writing a database take more lines than they did.
- The scheduler's notes are not carried over. Unfinished jobs begin again after a restore anyway.
- A text or result that only another disk still has takes one reading of that disk's files. Many of those are slow. That was not measured.
