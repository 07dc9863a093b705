# A peer's routine error made a violation of an `abort` after a real fault

State: fixed

Found by a tester (a model), before the release that brought [the causes of errors](../blame.md). A sender did `await (head >= n || failed(data)); if (failed(data)) { abort; }`.
Its receiver had once sent a credit again after `RNR_EXC`, or had closed and drained another queue pair in good order. 0.4.0 rightly said `safe`.

**Cause.** Each thread that wrote anything which the sender read on its way was a witness, and credits are such a thing.

**Fix.** A thread is a witness if it *reports*: it writes there straight after an error, only after one, or with a value that one set (`passes/looks.cc`).
If no thread reports and the `abort` answers no error of its own thread, then silence or any word may be the news, and all who write there count as before.
To count only the aborting thread would have excused every failover that a helper thread watches.

**Also.** `when (quiet() && !failed(q))` was not taken for a timer, since it held a test. A test whose truth makes its guard fail is now no look at all.

**What is left.** A thread that reports anything counts with its last error, even if that was routine. An orderly drain [no longer does](verdicts-last-error-is-not-always-the-cause.md).

**Tests.** In `tests/litmus`: `abort-beside-the-routine-errors-of-a-peer` and `abort-in-a-timer-that-finds-no-error`.
