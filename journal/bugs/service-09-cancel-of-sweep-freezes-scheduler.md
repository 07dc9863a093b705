# Cancelling a sweep stopped the scheduler while it compiled each job

State: fixed

Found by a tester of the commands and the API (a model).

A cancel of 100 jobs held the scheduler's thread for 15 to 20 s, and another user's cancel waited behind it.

The result of a job that the scheduler ends had `bounds` and `assumptions`, for which it ran the front end.

The scheduler now compiles nothing. Such a result has `bounds` null and no `assumptions`, as it already had no `coverage`. It proves nothing, so it rests on nothing. That is a change of format.
Two ways to keep the keys were set aside. Making them on another thread still lets a cancel take 20 s. Storing them at submission misses weakened jobs and those of earlier releases.

A coordinator's own process still runs the front end in three places, none on the scheduler's thread: for a report's lost coverage, on two threads of its own and stopping between variants; for the
weakenings of a job that another build accepted; and to rebuild a result that is damaged on all three disks.

Test: `test_a_cancel_compiles_nothing` in tests/cluster/test_late_orders.py.
