# Under `cpu = arm`, entering an `atomic` block orders more than a lock that only acquires

State: fixed

Found in looking for more of the kind of [the unlock that ordered tests](verdicts-new-test-passes-no-unlock.md) (by a model). It is a false `safe` for such a lock, which 0.3.0 gives too.

**How it shows.** `await (flag); atomic { assert(data); }` is `safe`, though the writer takes no lock, and a violation without the block. The language defines entering as an `mfence`, which is right for an atomic with acquire and release.
Most real locks only acquire, so on Arm earlier loads and stores can move into the block.

**Cause.** The lock is a CPU atomic, which waits for the store buffer, and a `load_fence`, which ends all of a thread's old values.

**What was worked through, on paper only.** The entry should end only the old values that were overwritten before the last unlock. That needs their order across words, as [dependent loads](verdicts-new-dependent-load-is-old.md) do.
With no fence, all that is handed over through the lock gives false violations. With a fence only after another thread's unlock, runs are still lost.
`incomplete` wherever a load or a store comes before a block with no fence would leave most variants with a block undecided. None of these was built.

**Fix.** The first of those was built after all, as [dates](../locks-and-dependencies.md). Entering a block is a step of its own kind, which waits only for the thread's own unlocks, and ends only the old values and old answers from before the lock's last release.
Earlier stores stay in the buffer, and late loads stay put off.

**Cost.** Only under `arm`, with a block: about 1.4 times the states on two variants, and more code where loads are late.

**Tests.** `arm-lock-only-acquires`, `arm-accesses-move-into-a-block`, `arm-threads-share-an-end-under-a-lock` and `arm-release-ends-values-that-no-load-can-reach` in tests/litmus, and tests/axioms.
