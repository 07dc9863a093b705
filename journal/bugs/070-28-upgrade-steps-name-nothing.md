# Three changes of 0.7.0 did not say what to write

State: fixed

**Found by** a tester of upgrades (a model).

**How it showed.** A `settle` without a `close`, a `revoke` beside a closed peer's read, and `-D fabric.failover`.

**Cause.** The summary had no sentence for the first two, and only a file's setting got the hint.

**Fix.** The summary names `close` and `drained`, and both spellings of the setting share one refusal.

**Cost.** None.

**Tests.** `Summary.SaysWhatShutsOutTheLatePacketsOfADeathAndTheReadsOfAClosedPeer` and `test_the_setting_that_went_names_what_to_write`.
