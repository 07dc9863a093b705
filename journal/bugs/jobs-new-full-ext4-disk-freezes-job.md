# A job stood still on a full ext4 disk

State: fixed

**Found by** a tester of the cluster (a model).

**How it showed.** Something else had filled a worker's ext4 disk. A job that had to overflow stayed at one count for over six minutes, and `status` named nothing. On a full tmpfs, which the tests use, it named the disk.

**Cause.** ext4 took 4 ms to refuse each write. One attempt to make room tried every partition, in up to six passes, so the search hardly reached the lack of memory on which the scheduler acts.

**Fix.** Once the scratch file could not grow by a page, it asks only for smaller ones until the next attempt. That leaves at most four refused appends in an attempt, and a nearly full disk still takes what fits.

**Cost.** None. The tester's job now names the disk after 4 s.

**Test.** `Overflowing.AsksAFullDiskOnlyOnceForEachSizeOfPageAtATime`, which was seen to fail without the fix. Its first form passed without it, as no block was large enough to be moved.
