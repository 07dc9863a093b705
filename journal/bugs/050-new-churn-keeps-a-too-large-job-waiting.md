# Spot machines that keep being replaced keep a too large job waiting

State: open

Found by a tester of the fixes to jobs (a model). After 26 minutes it still waited, for workers on which it had never searched. By reading, it ends after 48 hours.

**Cause.** It is the cost of [another fix](050-65-added-worker-ends-a-waiting-job.md). Each replaced worker is awaited for 15 minutes, and under churn there is always one.

**Fix.** None yet. A job could await only those that were away when it ran out of room.

**Test.** `KnownIssue.ATooLargeJobEndsThoughSpotMachinesKeepBeingReplaced` is expected to fail.
