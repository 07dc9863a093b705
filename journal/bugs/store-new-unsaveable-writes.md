# A write that could not be saved was tried for ever, with others behind it

State: fixed

Found by a review of the code against etcd (a model), by reading. A `safe` shares one entry with the jobs that weaken it, each of which repeats its parameters, and a note can hold a width for every level.
Either could pass etcd's limit on a request.

**Cause.** Every failure counted as passing, and results failed by the batch.

**Fix.** A job whose weakened jobs would not fit is refused at submission. If an older release accepted one, its result is saved without them, and they are shown as unknown. When a batch fails
for any reason but the store's, each result is tried alone, and one that keeps failing is listed in `/cluster`. A note of over 1 MiB, compressed, is dropped.

**Cost.** After a change of scheduler, a job with such a note repeats the searches since its last smaller one.

**Tests.** `Store.AResultThatCannotBeSavedHoldsUpNoOther`, `Store.AJobIsRefusedIfItsWeakenedJobsWouldNotFitAnEntry` and `Store.ANewSchedulerGetsEveryNoteButOneThatIsTooLarge`.
