# The times to recover were missed, and the checks on time were soft

State: partly fixed; the rest: open

Found by a reading of the journal (a model). CI allowed 20 s for a cancel and for SIGTERM, where the promise is 2 s.

**Cause.** The campaign ran beside other tests, on cores that it could not count on.

**Fix.** `tests/campaign/test_time.py` holds both to 2 s, and `scripts/test` runs it alone. A cancel is still timed only if all three coordinators have answered their readers within 0.5 s since 5 s before it, though the promise has no such exception.
The times to search again are still only reported. In seed 77 on
four busy cores, with three faults at once, 25 of 79 crashes took over 5 s, and neither of the two lone ones. In three later runs at a load of over 100,
162 of 273 did, the slowest 193 s, and none of the 11 lone ones took over 3 s. With seed 4242, on four shared cores, 24 of 45 did, and none of the 9 lone ones. That run held 35 of 36 checks:
its users ran one unnamed manifest from many folders, which a change to `nightly` wrongly refused. That has been mended.

No scheduler can hold those times at any load. The new member must compile the job and load its part, which takes as long as its processor and disk do, and a second fault begins the recovery again.
What the scheduler decides is held on a simulated clock, by `Faults.ACrashedMemberIsReplacedWithinFiveSeconds` and the two tests of silence beside it. 0.3.0 also gave the times as targets.

**Cost.** A few minutes of CI.

**Test.** `test_unequal_workers_keep_the_promises_of_time`.

No test is expected to fail for the times to search again, since they depend on the load of the machine.
