# The entry to an `atomic` block was not counted as a wait before a service's `abort`
State: fixed

Found by a tester who read the reductions (a model). It was a false `safe`, with `--literal` too.

**How it showed.** A service whose write had failed did `atomic { dead = true; } abort;`, while a heartbeat took the lock in a loop. That was `safe`. With the same spin lock written out it was `stuck`, since a fair run can starve it.

**Cause.** The pass that finds avoidable aborts skipped each step that is on no queue pair, as one that waits only for its own store buffer. The lock's compare-and-swap is such a step, and its loop has no mark of its own.

**Fix.** That step counts as a wait. I read the other rows that wait, and found one more that is on no queue pair and waits for others: the end of a `revoke`. It counts too, though I know no ring that it decides.

**Cost.** Such a service's `abort` now makes the search [hasty](../../docs/design/reductions.md#hangs). No example or ring of the nights has one.

**Test.** `abort-behind-a-lock-is-no-way-out.ring`, which the build before calls `safe`.
