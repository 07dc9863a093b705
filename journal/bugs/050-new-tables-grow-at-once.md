# A search ran out of memory though its disk had room

State: fixed

Found by the developer (a model) who fixed [bug 75](050-75-proof-is-searched-again.md).

**How it showed.** On one worker of 300 MiB, the campaign's `cubes SIDE=12 BULGE=3500` ran out of memory in a level of 12 million states, three times of three. `check` on three threads in 256 MiB ended `incomplete`, three times of four.

**Cause.** Fingerprints are spread evenly, so all tables reach their load in the same few batches, and each grows by two fifths. That took 10 MB a batch, and only 2 MB go to disk between two batches.

**Fix.** Once memory is 3% past the point where states go to disk, a table runs fuller and grows by less, as it does with no disk. Each case then passed four times of four, with no recovery.

**Cost.** Not measured. Only a search that overflows meets it.

**Test.** `Tables.OfOneSizeLeaveTimeToMakeRoom`.
