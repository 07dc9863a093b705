# `RNR_EXC` proved that nothing had arrived
State: fixed

Found by a tester (a model), and written as a variant.

**How it showed.** A ring that repeats a refused send on the standby, and checks for no duplicate, was `safe`.

**Cause.** A refusal cleared all that was in flight. But if it is slow, the requester's timer has already sent a copy, which can find a receive.

**Fix.** For what a time-out would cost, a refusal keeps the packets in flight. A free one would be simpler, but everywhere else a timer that runs out is
a fault. It must be free on a path that has failed, where a time-out is. See [failed-requests.md](../failed-requests.md).

**Cost.** None, unless a refusal can happen.

**Test.** `refused-notice-can-still-arrive` and `refusal-on-a-failed-path-needs-no-fault` in tests/litmus.
