# A drain that comes just between two searches of a job can leave it queued

State: open

**Found by** a fixer of the scheduler (a model), while running the script of [a change of scheduler on a draining worker](jobs-new-failover-stops-chain-on-draining-worker.md) under load.

**How it shows.** The only worker is drained a moment after a job of many short searches has begun. In 3 of 33 tries the worker turned `drained`, and the job stayed `queued` for a worker in service.
All three had stopped before the script changed the scheduler. Nothing wrong is reported, and the drain ends.

**Cause.** Likely, and not proved: when a search ends on a worker in service, `begin_next_search` has that worker forget the job, and the next search is placed by the next plan. A drain that comes between the two
finds a job with no member and no holder, which waits as a new one does.

**What would fix it.** Keep the last group's workers as holders until the next search has a group. That touches every chain, so it was not tried just before a release.

**What to do.** Undo the drain, or add a worker.

No test is expected to fail, since it depends on when the drain comes.
