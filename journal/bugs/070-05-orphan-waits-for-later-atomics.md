# The denial of an orphan waited for later atomics

State: fixed

**Found by** a tester of the fabric (a model).

**How it showed.** Once its requester had closed or reset, a responder could no longer deny an accepted read and drop the atomic behind it. That gave a false `safe`.

**Cause.** The orphans did not say which atomics came before them, so the denial waited for all, even for those of an earlier connection.

**Fix.** Each region's orphans keep a *turn*: how many atomics are ahead of the oldest (`language/failures.h`). One count for all regions would have been sound, but accuses a protocol that reads one region, adds, and reads another.

**Cost.** A few bits for each region, at an end that reads regions and posts atomics.

**Tests.** `orphan-is-denied-in-its-turn.ring`. For the kind, `Scenes.AResponderCannotTellThatItsRequesterHasLeft`.
