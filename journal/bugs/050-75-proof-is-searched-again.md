# A proof starts again once one message outgrows a worker

State: open

Found by a tester who checked the clients' record (a model). With no fault, its states fell from ten million to nothing.

**Cause.** A stretch cannot overflow to disk, so the proof goes on by levels, from the initial state.

**Fix.** None. One was built (c33a545c) and undone. When memory was short, a stretch moved its queues to disk, and then its largest table, as a sorted run with a filter. In 256 MiB a proof then reached 18.9 million states in place of 6.5, and the first case passed.
A tester of that fix (a model) found every count and digest right under faults, and two flaws:

- The table was written in one step. On a disk of 2.7 MB/s that took over 10 s, so the scheduler dropped the owner, and each later owner at the same place. The job never ended, which is worse than a search that starts again.
- At 512 MiB and 1 GiB it gained a tenth. No table went to disk, probably since the filter must be reserved whole while the table is still held.

Both come from one table for a whole value. The levels split theirs into slices (`shard/store/slice.h`) and write one at a time, and a stretch should use those.
The other choice is to begin the levels at the exits of the last final stretch. But all members and their logs would have to agree on that start and keep it through faults, and a mistake there gives a false `safe`.

**Test.** `KnownIssue.AProofKeepsItsWorkWhenAValueOutgrowsTheMemory` is expected to fail.
