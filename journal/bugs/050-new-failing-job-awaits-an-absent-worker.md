# A failing job waits for an absent worker, and tries no other again

State: fixed

**Found by** a tester of [the fix that caused it](050-k11-failures-end-a-job-early.md) (a model).

**How it showed.** One of four workers was stopped, and a job's compiler was killed on the other three. The job still waited 45 s after those were mended, and was `safe` once the fourth returned. By reading, it waits 24 hours and then ends `incomplete`.

**Cause.** `check_failures` counts an absent worker as untried, and `State::bars` then bars every one that has failed the job.

**Fix.** A job keeps off those only while an untried one is in service. Its pauses bound the harm.

**Cost.** A job that always fails may now do so about 14 more times in its day of waiting.

**Test.** `Blame.WhileTheLastWorkerIsAwayAJobTriesTheOthersAgain`.
