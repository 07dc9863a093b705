# A starvation that was found ended `incomplete` for lack of memory

State: fixed

**Found by** a tester of the lists of known bugs (a model), as K56. After a first fix, a tester of the core (a model) showed that it still held.

**How it showed.** The search met a fair cycle behind 2,000,000 states, in 256 MiB. The result said only that `starved` was left to rule out, which reads as "probably safe".

**Cause.** The search forgets the states of past deliveries, but the way back to the cycle kept a parent and a step for every state, in memory. The first fix had let only the fingerprints go to disk.

**Fix.** `cycles/lineage.h` writes those to the scratch disk, 4,096 at a time, and the walk back reads one for each step of the path. If memory and disk both fail, the reason now says that a cycle was found.

**Cost.** 16 bytes of disk for each state up to the cycle, only once there is one.

**Test.** `NativeCycles.TheWayToALateCycleGoesToDisk`.
