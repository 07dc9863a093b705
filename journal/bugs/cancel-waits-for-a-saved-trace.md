# A cancel waited for a trace that was already saved

State: partly fixed; the rest: open

Found by `test_early_traces.py`, which failed in one of two runs. It kills the scheduler and every worker, and then cancels a job that shows an early trace.

A cancel waits while a job's note says that a violation is still to be traced. That note is saved at once, but the one that follows the trace was saved up to a second later.
A scheduler that took over in that second waited for a worker, to make the trace again. Nothing was lost, but with no worker the job did not end.

The note is now saved as soon as the trace is. A scheduler that dies between those two writes still leaves a job that needs a worker. [A later entry](050-k22-waits-that-are-left.md) has the expected failure.

**Test.** `Chains.ACancelUnderANewSchedulerNeedsNoWorkerForATraceThatIsSaved`.
