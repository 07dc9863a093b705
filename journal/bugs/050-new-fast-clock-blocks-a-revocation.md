# After a fast clock, a worker could not be revoked

State: fixed

Found by a tester of the fixes to the job store (a model). An undo was saved while one coordinator was an hour fast. `revoke` then tried again and again in silence, and the worker's `safe` stood.

**Cause.** [The fix for late orders](050-46-late-undo.md) compared one coordinator's clock with another's.

**Fix.** The times of all orders rise, `/workers` gives the last as `last_order`, and `revoke` sends that.

**Cost.** None.

**Test.** `test_orders_for_workers_go_by_the_last_one_and_not_by_a_clock`. It sets no clock; the tester's case did.
