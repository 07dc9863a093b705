# Some searches are not partitioned by hash

State: open

**Found by** a reader (a model) who held the manual against the promises of 0.5.0. The brief has each worker own a slice of the states, by their hash. 0.5.0 is the same, and no verdict is wrong.

- A long proof is [split by messages](../stretches.md), since a barrier for each level kept it from using a large group. `--exhaustive` partitions it by hash.
- The searches [for fair cycles](../starvation.md) and [with sequence numbers](../searching-with-sequence-numbers.md) run on one core, and within its machine's memory.

**Fix.** None was tried. It would be work on speed and scale.

**Test.** None. Only a job that is too large for one machine shows it.
