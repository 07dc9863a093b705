# With no budget of faults, the reference checker excused a named `abort`

State: fixed

**Found by** random variants. It was never released.

**How it showed.** `abort(q)` behind an error of the protocol's own was `safe` with `--literal`, and `incomplete` by default, since the violation did not replay.

**Cause.** Where no fault can fire, no queue pair notes strikes. `lack_of_strike` took an end that notes none for struck, which is right only for a plain `abort` after a fault.
The fast engine was right: it first asks whether a fault has fired, and where one can, each named queue pair notes strikes.

**Fix.** A named end must be struck.

**Cost.** None.

**Test.** `tests/litmus/abort-by-name-with-no-budget.ring`.
