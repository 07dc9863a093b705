# Spot machines that keep being replaced keep a too large job waiting

State: partly fixed; the rest: open

Found by a tester of the fixes to jobs (a model). After 26 minutes it still waited, for workers on which it had never searched. By reading, it ends after 48 hours.

**Cause.** It is the cost of [another fix](050-65-added-worker-ends-a-waiting-job.md). Each replaced worker is awaited for 15 minutes, and under churn there is always one.

**Fix.** Workers are numbered as they are registered. A job ends once it is too large for each of two fleets: the awaited workers that were registered when it last ran out of room, and all awaited workers that do not seem replaced.
To await only those that were away at that time would bring the other bug back, if a member reboots just before the absent one returns.

**Cost.** One more number in the roster for each worker, and in a job's note for each shortage. A job whose note is older waits as before.

**Test.** `Spot.ATooLargeJobEndsThoughSpotMachinesKeepBeingReplaced`. `Spot.AJobWaitsForAMemberThatLeftJustBeforeTheAbsentOneReturned` guards the other side.

**Left.** A job that has found a violation, and lacks the room for its trace, still waits for every worker that may return, for up to 48 hours.
No other job waits for a worker that came after its last shortage and seems replaced already.
