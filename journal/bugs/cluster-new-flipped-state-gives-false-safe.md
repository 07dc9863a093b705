# One flipped bit in a waiting state gave a false `safe`

State: fixed

**Found by** a fault tester (a model), who flipped a bit in the one history of 2,001 that leads to a violation.

**Cause.** The audits covered the tables, and the frontier only by its count. Nothing compared a state that was expanded with the fingerprint that it had been filed under.

**Fix.** [Sums of hashes follow each state](../states-that-wait.md) from its step to its expansion. That entry has the options, the cost and what is not covered.

**Test.** `Checks.AFlipped*`, `Shard.NoticesEachFlippedBitOfABatch`, `Table.AFlippedEntryIsNoticedBeforeItIsRetired`, and the simulator's fault "a bit flips in memory".
