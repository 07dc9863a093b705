# Orphans were kept only where the responder seemed to look

State: fixed

**Found by** a reviewer and a tester of the analyses (models).

**How it showed.** `drained` was true while the peer still served a read, unless the peer had a post, a `failed` or a `drained`, even one that never ran. Writing the test showed a worse form: such a responder never dropped the atomic behind a denied orphan.

**Cause.** `leaves_orphans` asked what the program could see, inside the literal rule.

**Fix.** The condition is gone. A read without a key still leaves no orphan: it could only hold up `drained`, and strays now do so after any post (070-09).

**Cost.** `faa-revoke`, whose responder is passive, now has orphans and resent reads: 4,632 states for 4,191; with `FAULTS=2`, 22,200 for 11,210, and 1,243,614 for 270,850 at 4 slots and 12 messages. At 6 slots and one fault, 251,680 for 260,752. We sought a reduction, but the new runs are real there: a revocation can drop an add whose later writes have landed.

**Tests.** `orphan-fails-a-responder-that-never-looks.ring`. For the kind, `Scenes.ThreadsThatNeverWakeChangeNoRun`.
