# A paused coordinator carried out an old drain or revocation after later orders

State: partly fixed

Found by a tester of the operator's tools (a model).

A client gave up on a paused coordinator and had its order acknowledged by another. When the pause ended, the first copy put a drained worker back in service, or voided a token made since.

Only submissions have keys. A revocation took its time when it was handled, a drain had no place in any order, and a request was served though its client had gone.

Each now first fixes its place, and then checks that its client is still connected. For a revocation the place is its time. For a drain it is a serial from the scheduler, which drops the order if a contrary
one for the same worker, or an election, has come since. The commands reset a connection that they give up, so the kernel does not deliver it after a cut. A drain costs one more call to the scheduler.
A proxy that holds a request, and later passes it on without its client's close, would still get it through. So would a close that is lost while the coordinator is both paused and cut off.

Test: `test_orders_that_were_given_up_overturn_no_later_ones` in tests/cluster/test_late_orders.py.

No test is expected to fail for those two cases. A coordinator cannot tell such a request from a new order, so a test has no other answer to demand until orders carry keys.
