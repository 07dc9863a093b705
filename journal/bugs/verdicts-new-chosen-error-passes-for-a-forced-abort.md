# An error that a run could choose passed for one that forces an `abort`

State: fixed

Found by a tester (a model), by reading. Putting the `abort` behind a word that is always true turned `safe` into `stuck`.

**What was wrong.** An `abort` straight after an attempt's error skipped the search for fair runs, since no such run shuns an attempt. But the attempt can succeed for ever while the `abort` stays within reach:
if only an optional `close` or a wrong key brings the error, or if a `reset` clears it before the thread looks. A dead lane beside it was a false `safe`, in both engines.

**Fix.** The short cut is not taken if the protocol can break that queue pair, unless only the same thread can, where it never comes back to the look. So a last clean-up costs nothing.
Other such variants with several goals now [need the search](verdicts-new-abort-beside-a-dead-lane-goes-by-the-code.md), which took about twice the states there. To drop the short cut would charge that to all.

**Test.** `tests/litmus/progress-is-not-rescued-by-a-chosen-error.ring`.
