# A job lost its logs to clear a disk that was nearly empty

State: fixed

**Found by** a run of the simulator: seed 204250.

**How it showed.** With no fault, a job that was set aside began again at level 0, though its logs took a tiny part of their disk.

**Cause.** Before a job's second try at fitting, all other logs on its workers were deleted, whether or not that could help.

**Fix.** Only disks that are over a 32nd full are cleared.

**Cost.** A job that needs the last 3% of a disk may be called too large.

**Test.** The seed, in `Simulator.NightsThatOnceFailedKeepEveryPromise`. It failed before the fix.

Seeds 100362 and 206684 gave the same message, but there the judge was wrong. It took a late report on a job's last search for progress in its next. It now tells searches apart by their identity.
