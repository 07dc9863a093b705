# A way out of a hang crossed a queue pair of which one end had reset

State: fixed

Found by a tester who read the rules (a model). A recovery that resets only its own end was `safe` under `reuse = same`, and `stuck` under the stronger `fresh`.

**Cause.** Under `same` a disconnected pair accepts packets, since their numbers may fit. That is right for safety, but the search for a way out counted on it too.

**Fix.** In the runs that judge `stuck`, a disconnected pair serves nothing, in either direction, as under `fresh`. Stale packets, copies, discards and old acknowledgements were left out already.

**Options.** Barring the step that catches up is not enough, since a plain accept does the same. It stays a way on a connected pair: a responder is ahead there by finitely many numbers, no way out can add to them, and the state after each discard is judged too.

**Cost.** One bit in the state of a variant that resets under `same`. Time was not measured. A recovery must reset both ends.

**Test.** `tests/litmus/half-reset-is-no-way-out.ring`.
