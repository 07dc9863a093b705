# Two threads that failed as the run started lost the violation

State: fixed

**Found by** a tester of the reductions (a model).

**How it showed.** The job ended `incomplete`, with a trace that did not replay. 0.6.0 has it too.

**Cause.** Native code let the first thread take its eager steps before the second had come to its first step.

**Fix.** `start` first runs each thread up to its first step, and then starts them.

**Cost.** One comparison at each eager step that can be a thread's first.

**Tests.** `two-threads-fail-as-the-run-starts.ring`.
