# A job's next search wiped an early trace that was not yet saved

State: fixed

**Found by** a tester of the cluster (a model).

**How it showed.** A job with parts found a trace in its short first search while no scheduler could save. The next scheduler got it together with the end of that search, and dropped it. A cancel then gave
`incomplete`, and `/cluster` said for good that early traces cannot be saved.

**Cause.** `State::begin_stage` did not keep the trace, though it stayed on the list of things to save, so an empty one was written again and again. Reading found two more of the kind.
A cancel's result was saved before a waiting early trace, which the store then ignored. And a trace that random runs found just as the short search ended was never sent at all.

**Fix.** The trace outlasts the search. A result with no trace waits until the early one is saved. The message that ends a search carries the trace of any violation that its random runs found.

**Cost.** One more replay for such a job, and one more write before its cancel is saved. Not measured.

**Test.** `Chains.AnEarlyTraceIsSavedThoughItsSearchEndsAndTheJobIsCancelledAtOnce`, seen to fail without the fix. It holds the scheduler's side; no test cancels a real job at that instant.
