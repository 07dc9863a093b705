# One burst of lists shut out all users, and the token's own revocation

State: fixed

Found by a tester of access and packaging (a model).

After 500 full lists to each coordinator, another user's `status` and the administrator's revocation got no answer for 34 s.

All requests waited in one queue for 32 threads, first come first served, also when their clients had gone.

A request now runs in stages (src/coordinator/api/stages.cc). Waiting for the store, reading results, checking variants, traces and reports each have threads of their own,
and at each the user who holds the fewest goes next. A revocation needs only the first kind. A request whose client has gone, or whose token has been revoked, is dropped
at its next stage. One user now reads with 4 threads and not 32.

Tests: tests/coordinator/shares_test.cc for the order, and `test_one_users_checks_leave_room_for_others_and_end_with_their_client` in tests/cluster/test_api_limits.py.
