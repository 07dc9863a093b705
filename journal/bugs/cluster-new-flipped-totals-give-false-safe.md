# A flipped bit in a proof's totals could give a false `safe`

State: fixed

Found by reading. The dealer's totals had no checksum in memory. One flip of bit 32 of their line, while that was 0, ended the proof as `safe`. Others changed the count, the digest or the coverage, which decides whether a bound was reached.

The totals now carry a checksum wherever they go. The dealer checks it before each change, and before it says `safe`. It also keeps a stretch's audit beside its report, and compares them again when it adds them in.
That costs three hashes of the totals for each stretch.

**Test.** `Closing.RefusesTotalsThatChangedInMemory`.
