# A note of over 1 MiB was skipped, and reported as saved

State: fixed

**Found by** a reader of the code (a model). It was not shown on a real cluster.

**How it would show.** The next scheduler would have an older note, which lacks recoveries, spent time and workers that a group had been told were saved.

**Cause.** `JobStore::save_note` returned without an error. Of a note's parts, `found` and `walk` have bounds, but `stage` has the path of a kept violation.
By reading, that takes a path of several 100,000 steps that do not compress, and so a stated `max_depth`. Such a job cannot end `safe`.

**Fix.** The scheduler saves such a note without what belongs to its present search. The store refuses a note that is still too large.

**Cost.** The next scheduler begins such a job's searches again. Its early trace is kept.

**Test.** `Deadlines.TheTimeAndTheNamesOutlastAStageThatIsTooLargeToSave`.
