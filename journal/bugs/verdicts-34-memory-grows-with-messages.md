# The record of the levels filled a long ring's memory

State: partly fixed

A tester of large variants (a model) ran a ring of two slots with 100,000 messages in 256 MiB. Four threads ran out of memory at depth 262,144, though no level had more than a few states.

Each member kept 64 bytes for a level, in vectors that doubled, so up to 192 at once. All but the latest 4,096 rows are now packed in blocks, with one hash of the chain for each block: about 13 bytes a level, and no
doubling. A variant of 300,000 levels on four threads peaks at 114 MiB, where it ran out at 213.

The ledger still grows with the levels, and does not go to disk. Recovery needs every level's digest, and the result lists every level, so it cannot be dropped; the design page now says what a level costs.
Searches of under 4,096 levels are as before. Tests: `Ledger.ANarrowLevelTakesFewBytes` and `Ledger.PackedRowsAreThoseThatWereRecorded`.

The whole of `check` grows far faster than its ledger, by about 180 bytes a level at its peak. A ring of one slot peaked at 67 MiB with 4,000 levels, at 137 MiB with 360,000, and at 305 MiB with 1,400,000,
though `--memory` was 256M. So it also passes its limit on memory. Sampled over a run of 1,200,000 levels, it grew from 64 to 82 MiB during the search, and to 210 MiB in the last second, while the result and its list of levels were parsed and copied. Such a search needs a `--max-depth` far above the default.

**Expected to fail.** `test_a_ring_of_one_slot_needs_no_more_memory_for_more_messages` in tests/known_issues.
