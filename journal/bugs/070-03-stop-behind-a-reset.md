# A dead adapter could stop only if it had something to lose

State: fixed

**Found by** a tester of the newest rules (a model).

**How it showed.** An end that is reset after the death goes into error again at the stop. That run existed only while some queue pair held an unplaced packet, which dead values and parts take away. So `check` said `safe`, and `--literal` did not.

**Cause.** The literal rule had a shortcut, whose argument forgot resets.

**Fix.** The literal stop needs only a dead adapter. The shortcut is now a rule of dead values, which spares no end that is out of error, so `--without dead-values` and the comparisons reach it.

**Cost.** None with dead values, unless an end is reset after a death.

**Tests.** `dead-adapter-stops-behind-a-reset.ring`. `dead-adapter-cannot-be-reset.ring` had a `safe` that rested on this bug, and now resets twice.
