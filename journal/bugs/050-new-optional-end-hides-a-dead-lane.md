# A shutdown that need never come hid a dead lane

State: fixed

**Found by** a tester who read the rules (a model).

**How it showed.** One of two lanes never returned its credit, and the variant was `safe`, as in 0.5.0. Its consumer had an arm that returns once an operator unplugs it, and the operator could idle for ever. Without that arm it was `stuck`.

**Cause.** The end of a goal's thread served the goal, so any run to it was a way out. With one goal the bug does not show, since some `progress` must stay within reach.

**Fix.** Such an end is [avoidable](../../docs/design/stuck.md#avoidable-ends), as an `abort` is. A new step comes before it, which the search for a way out takes for the end of a run. Traces of fabrics 1 to 5 have no such step.

**Options.** The search for fair cycles could find these hangs, but it takes one core and literal steps, so large variants would lose their verdicts.
A second search with a false `assume` in place of the end would miss all that follows a service that surely ends, and its traces would not replay.

**Cost.** A variant with several goals and such a service gets the searches of one with an `abort`. The test's correct variant has 41 states, where it had 15. Larger ones were not measured.
A service that may idle until an optional shutdown, beside another goal, is now `stuck`. It needs to share that goal, by `progress(NAME);`.

**Test.** `tests/litmus/optional-end-beside-a-dead-lane.ring`, of which three lines were `safe`. Of 150 drawn variants with such arms, 32 went from `safe` to `stuck`. Literal steps gave the same verdicts, and the engines agreed on all.
