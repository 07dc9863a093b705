# A trace is `minimal` though more room gives a shorter one

State: open

Found by a tester of the fixes to the job's plan (a model). Its depth is 25, and 24 with a larger `unplaced`.

**Cause.** The default bound makes a write wait that no thread watches, and that wait casts no doubt. This is the tester's reading.

**Fix.** None yet.

**Test.** `test_no_default_bound_makes_a_minimal_trace_longer` is expected to fail.
