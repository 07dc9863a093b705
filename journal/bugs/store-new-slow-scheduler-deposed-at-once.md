# A scheduler that was slow to load its queue was deposed at once

State: fixed

Found by a tester of the job store (a model).

**How it showed.** With some hundred texts of 1 MB queued, a new scheduler loaded for 8 to 15 s. As soon as it led, another took over for the workers' sake, and ran the same race.

**Cause.** Its 5 s to gather the workers began when its token was seen, and had passed before it could hear one.

**Fix.** They begin with its first answer to the coordinator that counts (`WorkerCensus`).

**Cost.** A new scheduler that really cannot reach the workers is replaced up to a second later, besides its time to load. Not measured.

**Test.** `WorkerCensus.GivesASchedulerTimeToGatherWorkersOnceItHasLoadedItsQueue`.
I saw the new tests fail without the fix.
