# `conform` passed a run that no sequence numbers allow

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** A log in which a write from before a reset lands on one from after it conformed.

**Cause.** Its confirmation never asked for numbers.

**Fix.** It asks `why_unreal()`, as a violation and a witness do. If the run is false, a search of literal steps with numbers decides. See [real runs](../real-runs-and-logs.md).

**Cost.** Such a log takes the slow search.

**Test.** `test_no_run_counts_that_sequence_numbers_rule_out`.
