# A paused coordinator carried out an old drain or revocation after later orders

State: fixed

Found by a tester of the operator's tools (a model).

A client gave up on a paused coordinator and had its order acknowledged by another. When the pause ended, the first copy put a drained worker back in service, or voided a token made since.

Only submissions have keys. A revocation took its time when it was handled, a drain had no place in any order, and a request was served though its client had gone.

Each now first fixes its place, and then checks that its client is still connected. For a revocation the place is its time. For a drain it is a serial from the scheduler, which drops the order if a contrary
one for the same worker, or an election, has come since. The commands reset a connection that they give up, so the kernel does not deliver it after a cut. A drain costs one more call to the scheduler.

That left a proxy that holds a request and later passes it on without its client's close, and a close that is lost while the coordinator is paused and cut off. So the client now fixes the place itself, before
its first try: `drain` and the dashboard read the serial, and `token --revoke` the cluster's time, and send it in the header `As-Of`. A late drain gets 412, and a late revocation voids
nothing new. A client that is still there reads the serial again. A coordinator of 0.3.0 would refuse a new field, and my first try, in the query, changed the targets that proxies match. A program that sends no such header has only the first guard.

Keys, as submissions have, would not do: they catch a repeat, but not an order that was given up before any copy arrived.

Cost: one more request for each of those commands.

Tests: `test_orders_that_were_given_up_overturn_no_later_ones` and `test_orders_that_a_proxy_passes_on_late_overturn_no_later_ones` in tests/cluster/test_late_orders.py. The second fails on the build before.
