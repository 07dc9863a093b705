# The profile called events and timers "faults"

State: fixed

**Found by** a tester who modelled protocols from the field (a model).

**How it showed.** A variant with no budget of faults had that row. 0.6.0 has it too.

**Cause.** They shared one component of the layout.

**Fix.** Each timer, armed queue and doorbell has its own.

**Cost.** The digests of variants with timers or armed queues may change.

**Tests.** `test_events_and_timers_are_not_called_faults`.
