# A restarted clock kept a `final` from being judged

State: fixed

Found by a tester who read the rules (a model). With `outlasts`, a `recover` block and every host declared `crashes`, a false `final` was `safe`. No release has this bug.

**Cause.** A `final` is judged once all processes have ended, and [the clock](050-16-lease-stops-time.md) is one. The first clock can end in the initial state. The one that a crash starts could be held up for as long as the `final` was false.

**Fix.** That clock first picks whether to watch at all. To leave clocks out of *done* would not do, since a state that is done is not asked about hangs.

**Cost.** One more step of that clock. Time was not measured.

**Test.** `tests/litmus/restarted-clock-hides-no-final.ring`.
