# Two paths of recovery have never run on real processes

State: open

Found by a reading of the journal and the documents (a model).

They are the move of a replay to a larger worker, and the fresh start of a search that failed its own checks. tests/scheduler/failures_test.cc holds the scheduler's side of both.

Neither is known to be wrong, so no test is expected to fail.
