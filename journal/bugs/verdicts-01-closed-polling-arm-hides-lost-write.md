# A count behind `has_completion` hid a lost write

State: fixed

A tester of failover's reductions (a model) wrote `when (has_completion(q) && pending > 0)` with an unsignaled write behind the last signaled one. `check` said `safe`, and literal steps `stuck`.

Polls may be deferred only while the arm could still poll an error. `PollingArm::end` answered that from the part of the guard before the test. It now runs the guard on to the poll, given a
completion, and also asks that the poll names the end that was tested, which nothing had checked for the last poll.

The six middling jobs that I ran have the same states as before. Test: `tests/litmus/stuck-once-a-count-closes-the-guard-behind-its-test.ring`, and the planted bug `guard-closes-behind-its-test`.
