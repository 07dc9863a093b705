# A disk that always damaged waypoints repeated the search for ever

State: fixed

Found by testers (models), as a lead from reading the code. The walk found its waypoint missing, and the search began again, with
no bound.

**Cause.** Only damage to the overflow was counted against a disk.

**Fix.** A waypoint that the disk does not give back counts too. After three times with no step gained, the job leaves that
machine, and `check` says that the search failed its own checks.

**Cost.** None.

**Test.** `Tracing.ADiskThatAlwaysDamagesWaypointsIsFoundOut`.
