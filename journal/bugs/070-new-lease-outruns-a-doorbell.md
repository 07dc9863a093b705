# An unused queue pair decided whether a lease's end could outrun a receive

State: fixed

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** On `srd`, a sender that waited out a lease never missed the holder's receive, unless the holder's host had an unused queue pair on another path.

**Cause.** Doorbells were followed only on a host with another adapter, but a timer carries news too.

**Fix.** They are also followed on a host with a timer that another outlasts.

**Cost.** More states for `srd` or `ud` beside leases. No example has both.

**Test.** `efa-lease-outruns-doorbell.ring`.
