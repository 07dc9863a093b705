# "No fault fired" was false
State: fixed

Found by a tester of the reductions, and by a trial as a demanding user (models).

**How it showed.** A request that nobody polls could be lost before the peer closed its end, and the result said that no run
could use `loss`.

**Cause.** `close` pulled the peer's time-out only if that could fail the path, since a loss there changes nothing but the
budget.

**Fix.** It pulls a time-out by loss too.

**Cost.** A few more states where a peer closes; not measured.

**Test.** `test_a_loss_before_the_peer_closes_counts` in tests/cli/test_statements.py.
