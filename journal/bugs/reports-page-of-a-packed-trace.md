# The page of a packed trace drew an empty diagram

State: fixed

Found by a tester (a model), in a browser. No release had it.

**How it showed.** The page of a [long run](jobs-17-trace-too-large-to-replay.md) put the violation in "the initial state", at "event 0 of 0", and its script failed.

**Cause.** It was not told that such a trace has no events. The test wrote the page and did not open it.

**Fix.** It shows the sentences, the violation and its line.

**Test.** `test_a_run_of_millions_of_literal_steps_has_a_small_trace_that_replays` now opens it.
