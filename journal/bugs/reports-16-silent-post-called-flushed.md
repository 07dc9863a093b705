# A post on a silent adapter was shown as FLUSHED
State: fixed

Found by a trial as a demanding user (a model).

**How it showed.** The trace said "FLUSHED at once", and then hung for want of that completion.

**Cause.** The words tested only whether the end was in error.

**Fix.** A silent end has words of its own.

**Cost.** None.

**Test.** `test_a_post_on_a_silent_adapter_is_not_flushed` in tests/cli/test_statements.py.
