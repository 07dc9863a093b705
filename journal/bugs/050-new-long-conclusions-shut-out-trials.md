# Two searches for starvation on each worker shut out all new jobs

State: partly fixed; the rest: open

**Found by** a tester of jobs (a model).

**How it showed.** Another user's small job stayed queued for as long as they lasted.

**Cause.** Such a search is part of making the result, and a job in that phase counted as a trial for ever.

**Fix.** After 5 s it is counted apart.

**Cost.** More children may share a core.

**Test.** `Blame.JobsThatTakeLongOverTheirResultsShutOutNoTrial`.

**Left.** Sixteen on every worker still keep new jobs waiting. Such a search has no place in the line. `Blame.KnownIssueManyJobsThatTakeLongOverTheirResultsShutOutNoTrial` is expected to fail.
