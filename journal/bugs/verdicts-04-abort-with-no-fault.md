# A ring that gave up on a healthy fabric was `safe`

State: partly fixed

Found by a reading of the journal and the documents (a model). `if (poll(link) != OK) { abort; }` passed with no fault budget at all, when a
refused send or an early `close` had caused the error.

Both engines asked only whether some end was in error. Now a fault must have fired too. The budgets cannot tell that, since they are forgotten once
nothing can spend them, so a variant with an `abort` and a budget has one more bit of state. A loss that retransmission repairs does not set it.
The old condition stays, so nothing that was a violation passes now.

Reductions: a run without a fault stays one under each of them, since they only put faults off, and every `abort` in such a run is a violation.

An excused `abort` was also always a way out of a hang, so a watchdog that might never give up hid any deadlock after a fault. Such an `abort` is now judged as an assumption is
([15](verdicts-15-assume-hides-hang.md)). That costs pulled and eager steps, so I did not apply it to every service: `cursor-rewind` and `nccl-port-failover` abort in one, with hundreds of millions of states. It applies to
a service that neither delivers nor marks progress, and that can choose for ever other than by waiting for a notice. A thread that waits for work of its own, or for notices, is a time-out that gives up.
A proof for any length refuses the judged kind.

A tester of the fixes (a model) then hid a hang in two more ways: the watchdog was told by a notice that an idle service need never send, or it had delivered once before it idled.
Now only work that is still ahead of a service counts, and a notice passes an idle choice on as a word does.

**What failed.** Counting every idle choice for notices made the producer of `cursor-rewind` one, since nothing shows that its rounds come to an end. With 8 slots and 16 messages,
500,206 states became more than 94 million. So for notices, a round that waits for others and then posts or polls is work.

**What is left.** The `abort` is still a way out, so that a hang can be `safe`, if its service can yet come to a `deliver` or a `progress`, or if it waits for a notice from a service whose
every endless round waits for others and then posts, polls or receives.

Tests: `abort-behind-a-notice-is-no-way-out.ring`, `abort-that-can-be-put-off-is-no-way-out.ring`, `abort-of-the-waiting-thread-is-a-way-out.ring`, `abort-needs-a-fault.ring` and `abort-remembers-a-spent-fault.ring` in `tests/litmus`. Four tests used a `close` to excuse an `abort`, and now use a fault or an `assume`.

**Expected to fail.** Another tester (a model) found that the hang is also `safe` if the watchdog waits for the idle service with `failed` or `poll`. By the code, `has_completion`, `has_room`
and `drained` do the same. `test_an_abort_that_waits_for_an_idle_service_hides_no_hang` in tests/known_issues shows the first two. Of the two cases under "What is left",
`test_an_idle_watchdog_that_could_deliver_hides_no_hang` shows the first, and the second has no test yet.
