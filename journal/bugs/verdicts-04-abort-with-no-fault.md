# A ring that gave up on a healthy fabric was `safe`

State: fixed

Found by a reading of the journal and the documents (a model). `if (poll(link) != OK) { abort; }` passed with no fault budget at all, when a
refused send or an early `close` had caused the error.

Both engines asked only whether some end was in error. Now a fault must have fired too. The budgets cannot tell that, since they are forgotten once
nothing can spend them, so a variant with an `abort` and a budget has one more bit of state. A loss that retransmission repairs does not set it.
The old condition stays, so nothing that was a violation passes now.

Reductions: a run without a fault stays one under each of them, since they only put faults off, and every `abort` in such a run is a violation.

Tests: `abort-needs-a-fault.ring` and `abort-remembers-a-spent-fault.ring` in `tests/litmus`. Four tests used a `close` to excuse an `abort`, and now use a fault or an `assume`.
