# A proof starts again once one message outgrows a worker

State: partly fixed; the rest: open

Found by a tester who checked the clients' record (a model). With no fault, its states fell from ten million to nothing.

**Cause.** A stretch could not overflow to disk, so the proof went on by levels, from the initial state.
In the campaign the same job had a second setback before that. Its wide message passed the cache, so its owner seemed slow, and the dealer gave the message to another.

**Fix.** Each value of a stretch is now kept as a partition of the levels is, and the same code moves it to disk, slice by slice, and looks up repeats in batches. Making room ends a call.
A waiting state had a stamp of 4 bytes in memory; now each batch has one. An owner is not left out for being slow on a value of over 16 times the recent size.

**What failed.** A first fix (c33a545c) wrote a value's one table as a sorted run, and was undone. A tester of it (a model) found every count and digest right under faults, and two flaws:

- The table was written in one step. On a disk of 2.7 MB/s that took over 10 s, so the scheduler dropped each owner at the same place, and the job never ended. That case is now `safe` after 59 s, with no recovery.
- At 512 MiB it gained a tenth, from 20 to 22 million states, probably since the whole filter had to fit beside the table. One such worker now finishes a proof whose 55th message has 94 million, in 82 s and with 1 GiB of disk.

The other choice was to begin the levels at the exits of the last final stretch. But all members and their logs would have to agree on that start and keep it through faults, and a mistake there gives a false `safe`.

**Cost.** One member searches such a value, where the whole group did. So the slow disks above take 59 s, where starting again by levels took 13 s, since three workers had the memory. A small member no longer hands a value to a larger one until its disk is full too.

**Test.** The tests of `Outgrowing`, and `OutsizeValue.IsNotTakenFromItsOwner`.

**A regression of that fix.** The case of [bug 71](050-71-lost-worker-restarts-a-proof.md) then failed in five runs of eight. A stretch that had been dealt while the values were small took 16 large ones to one member's disk, and all of them were lost when that filled.
Now a member overflows only if one value has a quarter of its states. Otherwise the shortage has the stretches dealt again, as before. The case passed five runs of five, and this bug's own still passes. No tester has checked that.
`Overflowing.IsOnlyForAValueThatIsLargeByItself` tests the rule. A test with a whole group passed without the fix, so we dropped it.

**Left.** A proof still starts again if a value in its first half has over 16,777,216 states, if a value's exits fill the memory or its states the disk, and at `--max-states`.
The first is by choice: one member would search billions of states alone, with no checkpoint, while the rest of its group waited.
`KnownIssue.AProofKeepsItsWorkWhenAValueOutgrowsAMemberWithNoDisk` is expected to fail.
