# The record of the levels filled a long ring's memory

State: partly fixed

A tester of large variants (a model) ran a ring of two slots with 100,000 messages in 256 MiB. Four threads ran out of memory at depth 262,144, though no level had more than a few states.

Each member kept 64 bytes for a level, in vectors that doubled, so up to 192 at once. All but the latest 4,096 rows are now packed in blocks, with one hash of the chain for each block: about 13 bytes a level, and no
doubling. A variant of 300,000 levels on four threads peaks at 114 MiB, where it ran out at 213.

The ledger still grows with the levels, and does not go to disk. Recovery needs every level's digest, and the result lists every level, so it cannot be dropped; the design page now says what a level costs.
Searches of under 4,096 levels are as before. Tests: `Ledger.ANarrowLevelTakesFewBytes` and `Ledger.PackedRowsAreThoseThatWereRecorded`.

No test is expected to fail for that growth, which takes about 80 million levels to reach 1 GiB. The first of those two tests holds its rate.
