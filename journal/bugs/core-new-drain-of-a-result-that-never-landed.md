# A read into device memory before a `close` could make a search loop for ever

State: fixed

Found by the random variants 2855 and 4347, of the first 5,280. No release had it. The job gave no verdict.

**Cause.** An error completion marks its request's landings as done, since they can no longer happen. The drain of such a word then counted as ready, and looked for the word in the device queue with no end to its loop.

**Fix.** A drain whose word is not in the queue is done with no step.

**A wrong guess.** The tester (a model) took seed 2855 for a slow comparison, since `check` finds its violation before it comes to the loop. `scripts/compare` got a limit on time, and passed over such seeds. It now fails on one.

**Tests.** `tests/litmus/closed-end-drains-only-what-landed.ring` did not end.
