# Under `cpu = arm`, a slot that was freed before it was read was `safe`
State: partly fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** A consumer loaded its slot and stored its credit with no fence. That was `safe`, and `--assumptions` said that Arm leaves it so.

**Cause.** A load always took its value at its own step, or earlier.

**Sources.** Arm's own model in herdtools7 (`armv8-common.cat`) orders a load before a later store only by the same word, an address, data or
control dependency, `dmb ld`, a full barrier or a release. `dmb st` does not. The barrier that rdma-core puts before a doorbell is `dmb oshst`,
and was `dsb st`.

**Fix.** A pass of the front end, `passes/late_loads.cc`, gives each load that a store could pass a choice: to run now, or to be put off with all that
uses it while the thread goes on through a copy of its code. The result is an ordinary program, as with `atomic` blocks, so no reduction needed a new
argument. That is why it is not a rule of the two fabrics: a value that is still unknown would have reached every analysis of variables.
`load_fence` mends such a ring. Version 3 of the fabric skips the pass.

**What is left.**
- A post stays behind the loads of a `deliver` or an `assert`. Those stand for copying a message, whose stores the doorbell's barrier orders. Code that only
  keeps the message in registers has no such order, so `Assumes` says it.
- At most four loads are late at once, and some values cannot be put off (docs/fabric.md, "Late loads"). A run that meets such a limit gives a caveat with the line.
- An array variable with a computed index counts as one value, and gives that caveat where it holds a store back.
- The loads that are left at a fence run in order, with no caveat.

**A gap in the first fix.** A tester of the fixes (a model) found `assert(a && b)` on a slot `safe` where two `assert`s were not: the branches that lowering makes for `&&`, `||`, `?:`
and quantifiers counted as control dependencies. The rest of such an expression is now put off as one item, or gives the caveat if it cannot be. Loading every operand up front would have been
simpler, but a skipped load may have an index out of range. An array also hid a load, as it counted as one value: `passes/split_arrays.cc` now splits those that only constants index.
The cost of these two was not measured. The tests are `arm-short-circuit-*` and `arm-array-holds-no-store` in tests/litmus, and one for the caveats in `tests/cli/test_assumptions.py`.

**What failed.** The caveat was first given for any loop that could pass the limits, which was most. It is now a point of coverage. Letting posts pass
an `assert` called `stripes-flush` broken on Arm, though its asserted words are part of the message that it copies.

**Cost.** Only under `arm`. States of the `safe` examples and benchmarks there grow by 0 to 270% (`failback-arm`: 826 to 1,386), counting all that changed since 0.3.0.
A loop of loads and stores with no fence takes up to 4,000 more instructions, and on a busy machine `rsocket-credits` then took 17 s in place of 0.3 s.

**Tests.** `arm-store-passes-load`, `arm-slot-is-freed-before-it-is-read`, `arm-post-passes-load` and `arm-late-load-*` in tests/litmus, `OldTraces.*`, and
`scripts/compare --reorderings`. Both engines share the pass, so it has two other judges. `ALateLoadOfAWordThatKeepsItsValueChangesNothing` holds it against version 3.
And a script that was not kept listed the outcomes of about 1,000 random straight-line programs by Arm's axioms: none was missed and none forbidden, where 0.3.0 missed some in 4 of 58.
`arm-word-never-goes-back` counted on a store staying behind a load, and now has a branch there.

**Expected to fail.** `test_a_store_passes_every_load_that_arm_lets_it` in tests/known_issues shows a false `safe` for a post behind an `assert`, for an array with a computed index and for five late loads.
One attempt to show one for the order of the loads at a fence failed, since an old value gave the same outcome.

**Two more gaps, both open.** Another tester (a model) found these `safe` with no caveat, and that test shows both. A record variable counts as one value, so a branch on one field holds
back the load into another. And a variable in an operand that `&&`, `||` or `?:` skips still counts as a dependency, if no later operand takes a step.
