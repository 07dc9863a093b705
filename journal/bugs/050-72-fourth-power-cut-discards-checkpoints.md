# The fourth power cut discarded sound checkpoints

State: fixed

**Found by** a tester of the fleet (a model).

**How it showed.** The job began again at level 0, on one of six workers.

**Cause.** Deaths under a job added up whatever lay between them, and at four a worker was shunned, and its logs left.

**Fix.** Logs are left only after four deaths with no new level. A worker is shunned only in favour of one that has died less often, and members that die together under a job that gets on are not struck.

**Cost.** None.

**Test.** `Holders.NoNumberOfPowerCutsCostsAJobThatGetsOnItsLogs`.
