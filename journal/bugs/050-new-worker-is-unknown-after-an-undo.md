# A worker could not be revoked again just after an undo

State: fixed

**Found by** a run of the whole suite, read by a developer (a model).

**How it showed.** A test that revokes, undoes and revokes failed once with "there is no worker".

**Cause.** After the undo, a worker that had no result was in no list until it called again.

**Fix.** A name that any saved order has named stays known.

**Cost.** None.

**Test.** `test_a_worker_can_be_revoked_again_before_it_is_back` in `tests/cluster/test_late_orders.py`.
