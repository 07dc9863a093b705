# A default bound made a run for `witness` and `conform`

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** Both accepted a run that exists only because a fifth notice waits for a receive.

**Cause.** They took it that more room only adds runs, which is false beside `quiet()`.

**Fix.** Both ask `why_unreal()`, raise the bound that the run rests on, and search again.

**Cost.** One more replay of the run.

**Test.** `test_no_default_bound_makes_a_run_or_a_hang`, `test_no_run_counts_that_only_a_default_bound_makes`.
