# `/metrics` showed workers for 3 s after the majority was lost

State: fixed

Found by a tester of the record of clients' requests (a model).

The scheduling coordinator said `ringcheck_ready 0` beside `ringcheck_scheduling 1` and all the workers' figures.

A scheduler stays in office for 3 s without a majority, and was asked whether or not the sync had worked.

Jobs, workers, `ready` and `scheduling` now all depend on one sync, which comes after the scheduler's answer. `/cluster` likewise counts workers only while it says `ready`. It costs nothing.

Test: `test_metrics_show_no_workers_without_a_majority` in tests/cluster/test_late_orders.py.
