# A small job was refused memory as it moved to a busy worker

State: fixed

**Found by** the campaign's seed 77, whose check `calm_costs_no_search` failed.

**How it showed.** With no fault, a job of 45,000 states ran out of memory 0.2 s into a move to a worker of 256 MiB that had other jobs. The move was made again and no level was repeated, but the job counted a recovery.

**Cause.** This is inferred from the code, as the logs do not say who held the memory. When memory is short, children go first. But a job with under 1 MiB of states was let through, since it may hold
a search for `stuck` that the child waits for. A job that is about to load its partitions has no states either, so it went on and met the child's claims.

**Fix.** A job that is forming waits for the child like any other.

**Cost.** Such a job can wait up to 10 s longer. Not measured.

**Test.** `OneWorker.AJobThatHasYetToLoadItsStatesLetsAChildHaveTheMemoryFirst`, seen to fail without the fix.
