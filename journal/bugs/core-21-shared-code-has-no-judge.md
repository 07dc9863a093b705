# What both engines share has no independent judge

State: partly fixed; the rest: open

Found by a reading of the journal and the documents (a model).

The two engines share the front end, the rule for hangs beside an `assume`, and now the pass for [late loads](verdicts-22-arm-store-passes-load.md). A mistake there passes every comparison between them,
and the second search too. Only litmus tests with stated verdicts guard that code. The fabric's rules come from public sources, and were never held against an adapter.

The order of an Arm CPU now has one: `tests/axioms` holds loads, stores, dependencies, CPU atomics and locks against [Arm's axioms](../locks-and-dependencies.md).

The rest is a gap in testing, with no known wrong answer of its own, so no test is expected to fail.
