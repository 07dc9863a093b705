# After a refusal, `nightly` ended a run that was cut short and that it had never seen
State: fixed

Found by a tester of the commands and the tools (a model), first by reading. I took it for harmless, and the tester then showed a wrong pass.

**How it showed.** One run saved 100 jobs and was cut off before its violation, while another's first request was on its way. The cluster refused one of the second run's variants. Once that was mended, `report` passed.

**Cause.** After a refusal, `nightly` worked out its tags anew. By then its own jobs were the newest that it knew, so `seen` covered the other run's too.

**Fix.** A submission keeps its first `seen` and `ends_with`. The second of those settles its own earlier jobs.

**Cost.** None.

**Test.** `test_a_refusal_does_not_end_a_run_that_was_cut_short_unseen`, which fails on the build before.
