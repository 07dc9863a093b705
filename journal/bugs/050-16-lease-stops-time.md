# A lease that nobody stops held a longer timer back for ever

State: partly fixed

Found by a tester with protocols from the field (a model). A leader that forgot to step down was `safe`, since its standby could never take over.

**Cause.** A timer waited for a `stop` that no thread could still run.

**Fix.** A timer holds nothing back once each of its holders has left it: by ending, by waiting with no `stop` or `expired` ahead, or by looping or polling with no `stop` ahead. The first fix counted only loops with no exit, until a tester of the fix (a model) hid the bug behind an `abort`. Another hid it in a loop that could renew the lease, so a loop that can go round with no `start` now counts as a wait, unless it is a `for`. Steps at those places are explicit.

**Cost.** None without `outlasts`.

**Test.** `tests/litmus/timer-that-is-left-running-holds-nothing-back.ring`, which fails on 0.5.0.

**The rest.** The code cannot tell whether a wait ahead of a `stop` or a renewal ever ends, and a tester of the fix (a model) hid the bug behind a `poll` that never returns. The runs now decide that.
A variant with `outlasts` gets one more process, the *clock*, which waits until nothing holds a longer timer back. So the search for hangs finds each state in which time has stopped, and the variant is `stuck`.
The verdict is not the violation that would follow the expiry: whether a wait ends is no property of one state, so no step can depend on it.
A first clock was content once the longer timer had been stopped, which let an heir that may cancel hide the bug.
With that net beneath it, the reading of the code no longer takes a `while` that counts for a wait, which gave a false violation.

The clock can double the states of a variant with one longer timer, and adds a step to its traces of hangs and of `final`. No example or benchmark has `outlasts`.
As with any hang, a state from which some process can still give up with an excuse is not reported.
The test is `tests/litmus/timer-that-is-held-back-for-ever-is-stuck.ring`.

**Options.** Letting go as soon as no `stop` can follow would blame a holder that steps down and ends. `timer-outlasts-an-earlier-one.ring` with `STOPS=0` is one. It expected `stuck`, and is now `safe`.

**A tester of the clock** (a model) found four gaps. Three are mended, and their cost was not measured:

- A `while` that added to a variable was taken to end, though it might also reset it. That made a new false `safe`. Now all that sets the variable in the loop must move it one way, by more than 0 (`timer-is-left-by-a-spin-whose-count-never-ends.ring`).
- If every host could crash, so could every clock. The timer's host then has a second clock, which each crash starts (`timer-is-watched-though-every-host-crashes.ring`).
- An `expired` that a parameter switched off still got a clock.

The fourth is left: any thread's excused `abort`, or a false `assume`, is a way out for the clock too. What follows the expiry then goes unchecked, which is a false `safe`.
`test_anothers_abort_hides_no_timer_that_is_held_back` is expected to fail.
