# A refusal took a sound coordinator for a replaced one, and hid the real trouble

State: partly fixed; the rest: open

**Found by** a fault test of CI, once, on a crowded machine.

**How it showed.** Two coordinators started while the third was down. `test_a_job_survives_on_one_disk` expects the refusal to name the third, but it said only to turn this machine off if it was replaced.

**Cause.** Since the fix of bug 41, a peer refuses a caller that it cannot call back. That can happen to a sound one, probably when the peer has not yet looked up its address, or when the call times out. The refusal then gave that reason in place of all others.

**Fix.** It names the other coordinator's trouble first, and then this one. The fault test is unchanged. Why the peer's call failed in that run is not known, so a sound coordinator can still get the hint for a moment.

**Cost.** None.

**Test.** `test_the_old_one_stays_out_and_says_why` now also kills a peer, and demands both reasons.
