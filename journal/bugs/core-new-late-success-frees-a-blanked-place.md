# A late success frees a place that was blanked
State: fixed

Found by the comparison of engines, at seed 239 of `--loops`. No release had it.

**How it shows.** A safe variant ended `incomplete`, since "a step gave a value that the state has no room for". It needs `frees = ack`, `landing = ordered`, and an unsignaled request on a closed end that no thread looks at again.

**Cause.** That end's completions are dead, and native code blanks its count of places with them. A served request can still be acknowledged there, which took the count below 0. The reference checker keeps no such count.

**Fix.** On a direction with late successes, the count stays at 0. It costs nothing elsewhere.

**Tests.** `closed-end-succeeds-after-its-last-poll` in tests/litmus.
