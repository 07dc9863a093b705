# Going back a release dropped a violation that had been shown

State: fixed

Found by a tester of the operator's tools (a model). 0.2.0 opened a store with an early trace of 0.3.0, skipped it, and ended the job `incomplete`. The trace was then gone for good.

**Cause.** A new list was added to entries with no new format number, and the index forgot an early trace at any ending.

**Fix.** The index makes any ending of a job with an early trace a violation, so a store that this has already happened to gets its violation back. Entries now name their release, and an older
coordinator stops on them ([store-13](store-13-rolling-upgrade-fails-valid-job.md)).

**The other direction.** A job could keep an early trace of an older build, be found `safe` on the new fabric, and end as a violation of the new build and fabric, with a reason that blamed
the search. It still ends as a violation, since one was shown, but under the build and the fabric of its trace, and the reason says to submit it again.

**Cost.** None.

**Tests.** `JobIndex.NoEndingDropsAViolationThatWasShown` and `Store.AnEarlyTraceOfAnotherBuildKeepsItsBuildAndFabric`.
