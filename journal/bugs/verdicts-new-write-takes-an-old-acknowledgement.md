# A write can take the acknowledgement of one from before a reset

State: open

Found by a tester of [strays](verdicts-new-what-the-model-assumes.md) (a model). It is a false `safe`, which 0.3.0 and `--literal` give too. It follows from the fabric's own rule that a response carries only a sequence number, and was not tried on an adapter.

**How it shows.** Under `reuse = same` and with no fault, a write is accepted, and both ends reset while its acknowledgement is under way. The next write has the same number, so that acknowledgement can complete it before it has arrived.
A ring that this breaks is `safe`, and `Assumes` does not name the run. With a `read` anywhere on that end, it is `incomplete`.

**Cause.** In passes/strays.cc, a reset leaves strays only if packets can be lost or a request awaits a reply. That forgets the acknowledgement of a write or a send.

**What would fix it.** Let a reset leave strays wherever an error does. More correct rings would then be `incomplete`. That was not attempted.

**What to do.** Give the real connection fresh sequence numbers, and use `reuse = fresh`.

**Expected to fail.** `test_a_write_can_take_the_acknowledgement_of_one_from_before_a_reset` in tests/known_issues.
