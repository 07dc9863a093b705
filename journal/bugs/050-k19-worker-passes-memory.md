# A worker passed `--memory` by 2%

State: partly fixed; the rest: open

Found by a reader of the lists of promises and known issues (a model). A campaign saw it once, as wide states began to overflow. `check` also passes a small limit at [millions of levels](verdicts-34-memory-grows-with-messages.md).

**Cause.** Probably [random runs](050-63-random-runs-pass-memory.md), which no limit covered.

**Fix.** Those are fixed. That this was the cause has not been shown, and the record of the levels still grows.

**Cost.** Not measured.

**Test.** None for what is left. [One repeat](../closing-check.md#the-failed-seeds-again) of that campaign stayed within 94.6% of the limit.
