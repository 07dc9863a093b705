# Jobs that shared a worker repeated levels with no fault

State: fixed

Found by a reading of the journal (a model). In the campaign's seed 77, three searches took turns for 10 s, and then one was
refused memory. The promise had been reworded to allow it.

**Cause.** Waiting for memory had to end before the scheduler took the waiting group for stuck. Besides, a member reckoned that
all of `--memory` was for states, though the program takes 100 MiB. So a small worker could fill up before its levels were made
safe to take back, and got too many partitions.

**Fix.** A job that waits for memory does not count as idle, and waits for as long as the one before it gets on, up to five
minutes. Partitions and audits go by the memory that is left for states. The promise has its earlier words again.

**Cost.** A large job can be held up for five minutes by smaller ones. Workers of 256 MiB audit their levels from about half the
size. Not measured.

**Test.** `OneWorker.AJobWaitsForMemoryForAsLongAsTheOneBeforeItGetsOn`.
