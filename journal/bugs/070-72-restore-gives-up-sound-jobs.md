# A restore gave up sound jobs, or named the wrong disk

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** With one entry damaged in every log and a lagging disk, sound jobs beside it went. Of three damaged disks, the refusal named the poorest.

**Cause.** The search of old logs stopped at a hole, and any disk that had not yet failed was preferred to a rebuild.

**Fix.** [The entry on damaged logs](050-new-damaged-logs-lose-the-store.md) has it. It was made before this report, whose case was then run again.

**Test.** In `tests/cluster/test_given_up.py`.
