# `replay --on` refused parameters that were valid with the trace's
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** `-D SLOTS=6` broke a `require` that the trace's own `MESSAGES` met.

**Cause.** The file was compiled without the trace's values, to learn the names of its parameters.

**Fix.** It is only parsed for them.

**Cost.** None.

**Test.** `test_a_replay_inherits_parameters_before_it_compiles` in tests/cli/test_statements.py.
