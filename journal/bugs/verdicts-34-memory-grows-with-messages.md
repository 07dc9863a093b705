# The record of the levels filled a long ring's memory

State: partly fixed; the rest: open

A tester of large variants (a model) ran a ring of two slots with 100,000 messages in 256 MiB. Four threads ran out of memory at depth 262,144, though no level had more than a few states.

Each member kept 64 bytes for a level, in vectors that doubled, so up to 192 at once. All but the latest 4,096 rows are now packed in blocks, with one hash of the chain for each block: about 13 bytes a level, and no
doubling. A variant of 300,000 levels on four threads peaks at 114 MiB, where it ran out at 213.

The ledger still grows with the levels, and does not go to disk. Recovery needs every level's digest, and the result lists every level, so it cannot be dropped; the design page now says what a level costs.
Searches of under 4,096 levels are as before. Tests: `Ledger.ANarrowLevelTakesFewBytes` and `Ledger.PackedRowsAreThoseThatWereRecorded`.

The whole of `check` grew far faster than its ledger, by up to 180 bytes a level, and passed a `--memory` of 256M at 1,400,000 levels. Nearly all of that came in the last second: the result's list of levels was
parsed again and again, at 16 bytes a number, in vectors that doubled and were copied once more to be freed. Now `parse_result` keeps that list as text, as the coordinator already did, and `json_line` writes it back as a list.
A ring of one slot with 1,800,000 levels peaks at 120 MiB, where it took 237. Results are written as before.

**What is left.** About 30 bytes a level remain, for the ledger, the outcome and the text, and no limit holds them. At that rate a `--memory` of 256M would be passed at some six million levels, which is 60 times the default `--max-depth`.
The reference checker's results, and those of a length of `any`, still have their levels parsed.

**Tests.** `test_a_ring_of_one_slot_needs_little_more_memory_for_more_messages`, which was expected to fail before, and `ResultText.KeepsItsLevelsAsTextAndWritesThemAsAList`.

No test is expected to fail for what is left, since such a search takes minutes.
