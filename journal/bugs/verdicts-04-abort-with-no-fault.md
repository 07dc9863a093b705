# A ring that gave up on a healthy fabric was `safe`

State: fixed

Found by a reading of the journal and the documents (a model). `if (poll(link) != OK) { abort; }` passed with no fault budget at all, when a
refused send or an early `close` had caused the error.

Both engines asked only whether some end was in error. Now a fault must have fired too. The budgets cannot tell that, since they are forgotten once
nothing can spend them, so a variant with an `abort` and a budget has one more bit of state. A loss that retransmission repairs does not set it.
The old condition stays, so nothing that was a violation passes now.

Reductions: a run without a fault stays one under each of them, since they only put faults off, and every `abort` in such a run is a violation.

An excused `abort` was also always a way out of a hang, so a watchdog that might never give up hid any deadlock after a fault. Such an `abort` is now judged as an assumption is
([15](verdicts-15-assume-hides-hang.md)): it excuses a state only if every fair run comes to it.

**What failed.** Judging so costs pulled and eager steps: `cursor-rewind` with 8 slots and 16 messages went from 500,206 states to more than 94 million. So the first fix guessed from the code
which aborts can be put off, by looking for idle choices and the ways in which their results could travel. Two testers of the fixes (models) in turn found ways that it lacked: a notice, a service
that had delivered before it idled, `failed`, `poll`. Reading it again gave three more: `has_room`, two services that echo each other, and a word that flickers with no choice at all.
No such list can be complete. I also considered proving from the code that a ring's loops end, which `cursor-rewind` defeats.

**The fix.** The guess is deleted. Every `abort` of a service that can loop or wait before it is judged, unless the service still owes a message or can mark progress, and whether it owes one
is read from the state. The cost is avoided by a first, *hasty* search with all reductions, which trusts such an `abort` only where no thread can move for ever. Elsewhere it is undecided, and the
search is repeated with every step. [The design](../../docs/design/reductions.md#hangs) has the argument. A proof for any length no longer refuses these variants.

While writing that argument I found that parts would lose a hang: one part fails the path on which another may idle for ever before it times out and aborts. So where parts share a path that can fail, one that comes to such an `abort` hands over to the whole. Six such rings took 690 states, and now do not end in practice; I found no simple rule that tells when none of their threads can idle.

A tester of this fix (a model) found no false `safe` in it, but four losses, which I mended. A store behind a late load could be put off for ever, which gave a false `stuck`. A watchdog's countdown cost its square, so a search now remembers the states of the last one whose fair runs were all cut; with two teams that have work it still does not. Under `cpu = arm`, a watchdog that polled two words was `stuck`, since a fair run could load an old value
for ever; beside aborts it now cannot. And a proof for any length was lost wherever a thread could spin; forms now take every step once a fixed length has had to. An `abort` behind an assertion that always
fails also made `--small-steps` take nine times the states of `cursor-rewind`, and is no longer marked.

I first repeated the search after a violation too, to make it `minimal`. A tester of the scheduler (a model) showed what that did: a cancel in the second search dropped the violation, no such
variant had an early trace on a cluster, and the clock chose between two traces whose depths count different steps. A violation now stands. That it is not called `minimal` is left to [29](verdicts-29-hang-trace-not-minimal.md).

A last tester (a model) found that a part whose hasty search was undecided handed over to the whole. It is now repeated by itself.

**Cost.** The wide night's `cursor-rewind` has the same states as before. With 3 slots, 6 messages and an adapter's death it took 3.3 s of CPU against 2.5 s, in one pair of runs on a busy machine.
A variant in which a thread can loop for ever while only the `abort` is left, as a heartbeat can, takes both searches.

**Tests.** The `abort-*.ring` files in `tests/litmus`, tests/cli/test_giving_up.py, `Parts.AnAbortThatCanBePutOffIsJudgedInTheWhole`, and `compare_hasty` in the differential tests.
Six cases of `abort-that-a-race-puts-off-is-no-way-out.ring` and `abort-gives-up-only-work-that-is-left.ring` were `safe` before the last fix. Four older tests used a `close` to excuse an `abort`, and now use a fault or an `assume`.
