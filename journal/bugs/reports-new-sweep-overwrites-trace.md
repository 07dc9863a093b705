# Two variants of one `check` shared a trace file
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** `a/b.ring` and `a-b.ring` both wrote `bug.a-b.trace`.

**Cause.** Nothing tested that the names differ, or that a name fits a file system.

**Fix.** A name that is taken gets a number, and a long one is cut.

**Cost.** None.

**Test.** `test_each_variant_gets_a_trace_file_of_its_own` in tests/cli/test_outputs.py.
