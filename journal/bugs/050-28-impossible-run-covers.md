# A run that no sequence numbers allow reached a required cover

State: fixed

Found by a tester of resets (a model). `--require-covers` passed on a cover that no real run reaches.

**Cause.** Numbers were checked only for a violation, so the coverage of a `safe` included false runs.

**Fix.** A search notes whether it has tried a step that numbers can forbid. If so, short searches with numbers confirm its covers, statements, `done` and `progress`. What they rule out is unreached. What they cannot decide gets a caveat, and such a cover does not count.

**Cost.** Up to 160,000 states on the reference checker, only for a `safe` that has taken an old packet. They stop once all is confirmed. With a length of `any`, nothing is confirmed, so such a variant cannot pass `--require-covers`.

**Test.** `test_only_a_run_that_numbers_allow_reaches_a_cover`. The unconfirmed outcome has [an entry of its own](050-new-unconfirmed-finish-passes.md).
