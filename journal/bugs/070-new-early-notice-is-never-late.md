# With `landing = ordered`, `notice = early` lacks runs of `notice = ordered`

State: fixed

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** A receiver that takes a peer's completion for a visible notice has a violation, but is `safe` with the weaker setting.

**Cause.** Such a notice is raised as its request is accepted, so it always comes before the acknowledgement.

**Fix.** An early notice is always delayed, whatever `landing` says. Under `landing = ordered`, its `send` still revokes as it is accepted.

**Cost.** A later request can now pass an early notice under `landing = ordered` too. To forbid only that, the placement queue would need a mark
that later words wait behind, in both engines and the pulled steps. But a notice that skips that queue has no reason to keep its order with it.

**Test.** `early-notice-can-be-late.ring`. Its line for `ORDERED=1` expected the false `safe`. The like line of `write-passes-notice.ring` changed too, by that cost.

**Checked by** a tester of the last fixes (a model). The first changed line is right. The second is allowed but not needed, and errs on the side of a violation.
The table of settings and the line under `Assumes` still said that nothing passes a notice under `landing = ordered`. Both now leave out early notices.
