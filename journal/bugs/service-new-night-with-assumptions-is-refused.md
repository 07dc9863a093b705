# A night with `assumptions` was refused on an empty queue

State: fixed

Found by a tester of the service's fixes (a model).

**How it showed.** `nightly` of 1,500 small variants with `assumptions` saved 1,400 and exited with 4. 0.3.0 took them, and a manifest may have 10,000.

**Cause.** [The fix that bounded the queue](service-new-weakened-jobs-pass-queue-limit.md) charged each job for all its weakenings, as whole jobs with their text.

**Fix.** A submitted job counts once, as in 0.3.0. Weakened jobs have a limit of their own, 400,000, which is over 18 for each job of a full queue. Their text is bounded where it is held:
the scheduler gets at most 15,000 of them, with 256 MiB, at a time.
While none of the others can be given to it, they are looked at again only after a job has come, ended or been cancelled. That spares only time, and has no test of its own.

Letting `nightly` outwait a full queue was not chosen: it would run for most of the night, and not help the API's other clients.

**Cost.** Past 10,000 weakened jobs or 192 MiB of their text, a new scheduler may be given other ones than the last had, and a search that it is not given starts again later. Not measured.

**Tests.** tests/coordinator/job_feed_test.cc. `Store.TheQueueKeepsRoomForWeakenedJobsAndForOtherUsers` demanded the old charge for text; it now fills the queue with parameters, and makes the same demands.
I saw the new tests fail without the fix.
