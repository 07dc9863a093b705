# Asking whether a queue is endless took minutes

State: fixed

Found by CI, before any release had it. 18 tests of default bounds ran into their limit of 120 s. Those that were timed had taken under 5 s.

**Cause.** Since [a fresh connection may pass the old one](050-12-fresh-connection-keeps-order.md), the reference checker found the start of an item's connection before it asked whether the item can be placed.
That walked the whole queue for each item in each state, and the runs that find a queue endless fill it with thousands of items. The first guess, that an optional depth limit was compared wrongly, was false.

**Fix.** One walk goes back from the item, and ends at the first obstacle or at the start of the connection. The rule is the same.

**Cost.** Not measured.

**Test.** `test_a_way_out_that_needs_a_long_queue_and_luck_is_no_hang` in tests/cli/test_hangs_with_any_room.py, among others.
