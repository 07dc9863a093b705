# An `As-Of` ahead of the clock repeated an order

State: fixed

Found by a tester of the last fixes (a model). An undo whose `As-Of` was 60 s ahead was saved some 250 times and got 503. A late copy then overturned a revocation.

**Cause.** An order counts as saved once its time is past its `As-Of`. [The fix for fast clocks](050-new-fast-clock-blocks-a-revocation.md) no longer ensured that.

**Fix.** An order's time is past its `As-Of` again. An `As-Of` more than a day past both the clock and the last order is refused. With a clock's time for `As-Of`, an order whose every copy is late is still judged by that clock; `last_order` has no such gap.

**Cost.** None.

**Test.** `test_an_order_whose_as_of_is_ahead_of_the_clock_is_saved_once`.
