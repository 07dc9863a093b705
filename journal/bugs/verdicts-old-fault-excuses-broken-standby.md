# A failover that could never work was `safe`

State: fixed

Found by a tester of 0.4.0 (a model). Nobody posted a receive on the standby, so every failover ended in `RNR_EXC` and `abort`.

**Cause.** An `abort` asked only whether some fault had fired and some end was in error. The primary's fault made both true for good.

**Fix.** Each error has a cause, and an `abort` is judged by the last one that its thread saw. [The decision](../blame.md) has the options and the cost.

**Outside the rule** were timers, watchdogs and a `close` of the wrong queue pair, until [a later fix](verdicts-last-error-is-not-always-the-cause.md).

**Tests.** In `tests/litmus`: `abort-on-a-broken-standby`, `abort-follows-the-last-error`, `abort-after-a-close-that-answers-a-fault`, `abort-on-what-another-thread-saw` and
`abort-before-the-teller-sees-the-fault`. `scripts/compare --excuses` holds the engines against each other.
