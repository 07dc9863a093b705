# A drain that was refused with 503 took effect

State: fixed

Found by a tester of the cluster under faults (a model).

With the scheduler paused for 1.3 s, `POST /drain` answered that nothing was saved or ever would be. The scheduler then read the order and obeyed it.

Every failure of the call to the scheduler became 503, also a time-out after the order was sent.

The coordinator now first asks for a serial, which changes nothing, and only a failure of that is 503. Once the order may have left, the answer is 200 or 504.

Test: `test_a_drain_that_was_refused_never_takes_effect` in tests/cluster/test_late_orders.py. Two forms that paused the scheduler's whole process passed on 0.3.0, always or by chance.
It now stalls only the scheduler's thread, through a log that is a full pipe, and fails on 0.3.0.
