# A worker with a full disk kept sending a job back to its start

State: fixed

**Found by** a tester of the cluster (a model).

**How it showed.** Of two workers, one had a full disk. A job that the other could have searched alone took it back at least every 160 s, ran out of room on it, and began again at level 0.

**Cause.** A job kept off a machine that had failed it only for a while, and nothing tested the machine before it was given out again.

**Fix.** A job goes back to such a machine only if no other worker is in service for it, or it has been found too large for the others. That covers killed children and damaged states too.

The first form of the fix spared every member, so the worker came back twice, having been called in to hand over its logs. Only the job's residents are spared now.

**Cost.** A job does without a machine that failed it once, even when that has been mended, and so may be slower. A new scheduler does not know of the failure, and can repeat it once. Not measured.

**Leads of the same tester that were not followed.** The 24 hours after which machines' faults end a job include its time in the line, so two faults a day apart could end a job that closed no level between them.
A job that is cancelled with a violation waits for a worker to make its trace, as the promise of a trace demands.

**Test.** `Blame.AJobGoesBackToAMachineThatFailedItOnlyIfItMust`, which was seen to fail without the fix. The tester's script passed on the first form. On the last it ran for 85 s only, in which the worker stayed out.
