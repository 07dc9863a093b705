# Failures on several workers ended a job long before 24 hours

State: fixed

**Found by** a reader of the lists of promises and known issues (a model).

**How it showed.** A healthy job ended `incomplete` after it had met eight bad machines, or most of a small fleet, or three once it had run out of room. Good workers stood by.

**Cause.** A job with a bug of ringcheck's own must not crash every worker in turn, and the only brake was to end it.

**Fix.** The brake is now a pause. After the same few quick tries, the job waits before each further one, for as long as it has been failing, and says so. It ends once every worker has failed it, or after 24 hours.
A job that has run out of room keeps off the workers that failed it only if the others have more room than was too little.

Thirteen deaths in a row still end a job, as the manual promises. They count only while its group is at most a quarter of the fleet and no other worker dies, so they are evidence, and a machine that a job kills may not come back.

**Cost.** In a fleet of over about 20 workers, a job that meets an internal error ends after a day or at its `finish_by`, where it took minutes, and fails 21 times, where it was 8. In a fleet of four it ends 10 s later.

**Test.** `Blame.AJobThatFailedOnMostWorkersOrOnEightPausesAndThenFindsTheLastGoodOne`, which failed before. `Blame.InALargeFleetAJobThatAlwaysFailsEndsAtTheExpiryAndSparesMostWorkers` and `Budget.AJobThatCrashesEveryWorkerOfALargeFleetEndsAndSparesMost` guard the other side.

**A wrong guess.** The pause was first to double with each failure. But a hundred members can fail at one moment, and the job would then have waited a day for its second try.
