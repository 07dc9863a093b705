# One lost text stopped all scheduling

State: fixed

Found by a reading of the journal, and then a tester of the operator's tools (a model). After a restore from a disk with a flipped bit in one text, no scheduler took office. A lost result broke every list.

**Cause.** Blobs were loaded all or none, and one that the index knew was never written again.

**Fix.** Blobs are loaded one by one. A job without its text waits outside the scheduler, where a cancel still ends it. It ends `incomplete` only when all three coordinators say that they have no sound
copy. Saving a known blob checks it, so the same text mends it, also under the same key. A list shows a job whose result is unreadable as waiting. Once that is lost, a violation is made again
from its trace, and the result is not reused. [store-01](store-01-one-flipped-entry-kills-store.md) stops the spread.

**A choice.** A `safe` whose result is lost on all three disks is shown as `incomplete`, with the old verdict in its reason. Its caveats, covers and collision probability are gone, and a `safe` without them
could pass a check that it had failed. Filters and counts still go by the log's verdict.

**Cost.** A submission reads the texts that the store already has, and the results and traces that it would reuse. Not measured by itself.

**Tests.** `Store.ALostTextEndsOnlyItsOwnJobAndIsMendedByTheSameText`, `Store.ALostResultIsNotReusedAndIsNeverShownAsSafe`, and `test_texts_and_results_that_no_disk_has_cost_only_their_own_jobs`.
