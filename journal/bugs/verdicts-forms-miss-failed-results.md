# A form did not count a result that can land after a `close`
State: fixed

Found by a tester (a model), before any release had it.

**How it showed.** A follower closes a queue pair with a read still out, and reads the same word again on its standby. That is a violation with 32 messages, but was `safe` for every length.

**Cause.** The census of a form looked for results only among the accepted requests, and an end in error has none of those. So when the other counts were shifted down, the old result
stayed where it was, and landed as the new one.

**Fix.** On an end in error, every result that is left is counted.

**Cost.** None.

**Test.** `Forms.ShiftAResultThatLandsAfterAClose`, and the planted bug `form-misses-failed-results`.
