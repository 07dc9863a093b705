# An older scheduler ended a job that a newer coordinator had accepted

State: fixed

Found by a tester of the operator's tools (a model). During a rolling upgrade, a variant with a new word was acknowledged, and then ended for good as a compile error.

**Cause.** Any coordinator took jobs, whatever release the others ran, and any of them may become the scheduler.

**Fix.** A released scheduler ignores any field that might hold it back, and stops only on another format. So a job is saved only in an entry of format 2, which names its release, and at which older ones stop.
That is written once all three run the new release. Until then an upgraded coordinator refuses jobs with 503, so the commands turn to an older one, and its other entries keep the old format.
The same holds for the jobs that weaken a `safe`.

**One exception.** If the last older coordinator has been out of reach for 10 s, the two others move on, and it stops if it comes back unchanged. Otherwise one dead machine would
have made a majority refuse jobs.

**Cost.** Up to 10 s without submissions while the last coordinator restarts. No way back to an older release.

**Tests.** `Store.NoJobIsSavedBesideAnOlderCoordinatorNorAnythingElseThatWouldStopIt` and `Records.RefuseALaterFormatOrRelease`. `scripts/test-upgrade` does it with a real older release.
