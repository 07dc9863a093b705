# A computed index kept a dead host's stream owed

State: fixed

Found by a tester of the fabric (a model). A correct variant was `stuck` after a crash, if a routine did the `deliver`.

**Cause.** The streams that a crash excuses were decided while a computed index still named its whole array.

**Fix.** They are decided with each index narrowed by its range and stride.

**Cost.** One more analysis of ranges, for variants with crashes.

**Test.** `tests/litmus/crash-excuses-the-streams-that-an-index-selects.ring`, which fails on 0.5.0.

The proposal was to decide after all dead code has gone. But a standby that a bug keeps from ever taking over would then owe nothing, which is a false `safe`. So what follows a closed `await` now counts too.

**A second reader** (a model) agrees that the proposal was unsound, and found the same false `safe` in the fix. Ranges follow notices, so a standby that is told which stream to take over owed only those that some post could name.
If the order was never sent, a lost stream was `safe`, where 0.5.0 said `stuck`. This analysis now lets a notice or an id have any value. The test has it as `UNTOLD`.

The fix also reworded *done* in `docs/language.md`. That is no weaker promise: `docs/fabric.md` of 0.5.0 already excused those streams, and so did its program.
