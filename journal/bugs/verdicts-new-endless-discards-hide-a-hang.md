# Discards never ran out, and so hid a hang
State: fixed

Found by a tester of the fabric (a model). Our [rules for duplicates](verdicts-new-what-the-model-assumes.md) made it.

**How it showed.** After a reset under `reuse = same`, sends for which nobody posts a receive were `safe`. 0.3.0 said `stuck`.

**Cause.** Only an accept ended the duplicates. A send with no receive cannot be accepted, so it could always be discarded, and progress stayed possible.

**Fix.** A new step, `catch_up`, ends them before any packet. So from each state in which a discard is possible, the state without discards is reached, and a hang there is found. The step needs a packet in flight,
as a discard does. Without that it would always be enabled, and no timer that waits for `quiet()` could come before a discard.

Its tester (a model) showed that a loop of `reset`s renews the duplicates, so a discard stayed a way out. No way may now take a discard, in either engine. Quiet states are as they were, since `catch_up` is enabled wherever a discard is.

**Cost.** Only for variants that reset under `reuse = same`; not measured. A ring that ends only because its first packet is surely discarded is now `stuck`.

**Tests.** `discards-run-out.ring` and `discard-is-no-way-out.ring`, each of which the program from before its fix calls `safe`.

The tester also found a discard on a connection that had carried nothing. That errs on the side of a violation, and is right for a connection with a past. The manual now says so.
