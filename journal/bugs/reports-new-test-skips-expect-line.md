# `test` skipped some expect lines in silence
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A line with two slips, one in a block comment and one after a lone CR were all ignored.

**Cause.** A near miss needed a colon and an exact verdict, and only lines with a comment's opening were read.

**Fix.** Every line is read as the compiler reads it. A verdict after "expect", a colon or a parameter makes a near miss.

**Cost.** None.

**Test.** `test_expect_lines` in tests/cli/test_local_runs.py.
