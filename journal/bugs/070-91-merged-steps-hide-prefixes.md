# Merged steps hid the prefixes of a log

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** `differs` for a log that stops just before an `assert`, and for a recovery that a second crash cut short.

**Cause.** An eager step is one that the thread takes next in any run, unless the run ends or a crash starts the thread anew.

**Fix.** For a log, no event of a `recover` block is eager or following. If a violation has cut any step short, literal steps decide. See [real runs](../real-runs-and-logs.md).

**Cost.** A long log that differs from a variant with a bug can now be `incomplete`. The place is still shown.

**Test.** `test_a_long_log_may_stop_just_before_its_run_ends`, `test_a_thread_with_no_log_need_not_run_into_its_violation`, `test_a_recovery_can_be_cut_short_by_another_crash`.
