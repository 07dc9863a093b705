# A drain stops a job between two of its searches

State: open

Found by a tester of the scheduler's fixes (a model). For independent parts it is new in this release.

**How it shows.** A job of two parts runs on the only worker. `drain --wait` returns when the first part ends, and the job is `queued` for as long as the drain lasts, where it should stay until it ends.
By the code, if only smaller workers are in service, it waits 24 hours and then ends as "does not fit". Jobs with raised bounds or a length of `any` go the same way.

**Cause.** `State::begin_stage` makes each search a new trial, which takes only workers in service. No fix was attempted.

No test is expected to fail, since the drain must fall within one search that then ends by itself, and that depends on timing.
