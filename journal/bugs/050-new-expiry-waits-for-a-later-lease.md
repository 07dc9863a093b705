# A timer that has expired waits for a later lease's stores

State: fixed

Found by a tester of the fixes to the fabric (a model). A second wait for it hid store buffering around a `start`. It was what was left of that call being [a fence](050-25-store-outlasts-grace.md).

**Cause.** Expiry heeded the stores ahead of every `start` of a shorter timer, even one that held nothing back.

**Fix.** Each thread counts, for each longer timer, the buffered stores ahead of the call that released it. Expiry waits only for those.
We had guessed that one bit would do. But a `start` behind a buffered `stop` would then lengthen the wait.

**Cost.** One small counter for each holder and longer timer. Time was not measured.

**Test.** `tests/litmus/timer-that-has-expired-orders-no-later-lease.ring`.
