# A refusal took a sound coordinator for a replaced one, and hid the real trouble

State: fixed

**Found by** a fault test of CI, once, on a crowded machine.

**How it showed.** Two coordinators started while the third was down. `test_a_job_survives_on_one_disk` expects the refusal to name the third, but it said only to turn this machine off if it was replaced.

**Cause.** Since the fix of bug 41, a peer refuses a caller that it cannot call back. A peer that had just started had not yet looked up the caller's address, and so refused a sound one. The refusal then gave that reason in place of all others.

**Fix.** It names the other coordinator's trouble first, and then this one. The fault test is unchanged. A coordinator that has no address for a peer now looks it up before it calls.

That this was the cause in CI's run is inferred: a call back that times out takes longer than the caller waits, and a unit test shows this one. A sound coordinator still gets the hint if its peer really cannot connect to it, which the hint also says.

**Cost.** None.

**Test.** `PeerPort.DisownsNoCallerWhoseAddressItHasYetToLookUp`. `test_the_old_one_stays_out_and_says_why` also kills a peer, and demands both reasons.
