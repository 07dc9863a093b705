# The leader of a deep search passed `--memory` when its group grew

State: fixed

Found by a tester of the workers and the scheduler (a model). With 600,000 levels and 23 newcomers, a worker of 256 MiB reached
461 MiB.

**Cause.** The leader queued a copy of the whole ledger for each newcomer. A new leader would likewise have been sent one by each
member.

**Fix.** A plan or an inventory carries one piece of the ledger at most, and whoever lacks more asks for it piece by piece. The
pieces of a whole group take a 128th of a member's memory.

**Cost.** A round trip for each piece when a deep search grows. Not measured.

**Test.** `DeepLedger.ReachesNewcomersInPieces` and `ReachesANewLeaderInPieces`.
