# A lane that a routine switched off was still a goal

State: fixed

Found by a reviewer of the code (a model). The same guard was `safe` in place, and `stuck` in a routine or a `?:`.

**Cause.** Goals were numbered by the constants within each branch's own expression.

**Fix.** `passes/constants.cc` follows constants through arguments, results, `?:` and variables that are set once. It runs straight after lowering, so every later pass sees the same branches and indexes.

**Cost.** One pass over the code.

**Test.** `tests/litmus/progress-is-switched-off-by-any-constant.ring`, which fails on 0.5.0.

We did not move the whole analysis of ranges forward. It would switch off a lane whose credit a bug never grants, and so hide its hang. Under `arm` it would also drop branches that depend on a load.

**A second reader** (a model) agrees with following constants and not ranges. Ten variants with `mod` types, arrays, records, `any` and a `poll`'s id showed no wrong constant.
But a dead lane that spun in `while (!has_room(q) || credits == 0) { }`, with a constant 0 in `credits`, had lost its goal, and went from `stuck` to `safe`. Such a `while` now keeps what follows it on, as an `await` does. The test has it as `A_SPIN`.

A later tester (a model) found that the same spin with a body still lost its goal, where 0.5.0 says `stuck`. In the next fix, a constant that came by an argument or a variable switched nothing off if it closed
the exit of a loop whose condition also tests state, and the thread can then neither end nor make progress. A first try asked only for the second condition, and made idle lanes `stuck` again.
A second try did not ask for a test of state, and the rewriting test showed that `while (ENDLESS)` then depended on its spelling.

That left `while (credits == 0) { mfence; }` as a false `safe`. So were a `choose` whose one useful arm a variable closed, and a routine that could only return false from its loop.

**One rule** now replaces the three for spins: constants never switch off what follows an `await`, a `choose`, a `while` or a `loop`. `passes/waits.cc` finds each one's ways out, for the constants, the goals and the endless processes alike.
No run can decide this instead: `while (FOR_EVER) { write... }` and a closed spin that rings a doorbell have the same runs. Only the text can say which is meant, so the rule errs towards `stuck`.

**Its cost.** A process that a parameter keeps in a loop with no `progress` must now be a `service`, as the violation says. No example or benchmark has one. Time was not measured.

**Its test.** `tests/litmus/spin-that-constants-close-is-stuck.ring`, of which six rows fail without it.

Our own attack on that rule found five more lanes that 0.5.0 calls `stuck`, such as `var credits: 0..1 = 0; loop { if (credits > 0) { progress; } }`. So for goals, a variable that starts at a literal is state wherever a wait reads it.
`A_FORGOTTEN_GRANT` in the first test shows it. A `progress` within an `if` or an arm is still switched off by a variable that starts at a parameter or a `const`, or by an argument. That cannot be told from this bug itself.

A tester of this fix (a model) showed that only a number counted as a literal. A member of an enum, a record of literals and any operator on those now do too (`variable-that-nothing-moves-excuses-no-hang.ring`).
The same tester showed a further cost: a service whose `progress` lies behind a wait that a parameter closes is now `stuck`. `if (SPARE) { ... }` around the lane mends that.

**A `var` is state.** That left a lane whose credit starts at a parameter or a `const`, and is never granted, as `safe`, where 0.5.0 says `stuck`. It has the text of one that is switched off, so one of the two must be judged wrongly, and we chose the false `stuck`.
Now no `var` that starts at a constant switches a duty off, even at the top of its thread. The violation names its line, and says to make it a `const`. `settled_for_duties` runs once, for the whole program.

| option | why not |
|---|---|
| No `var` is ever a constant. | A call cannot stand in an `if`, so `var on: bool = is_on(i); if (on)` has no other spelling. A computed `var` counts up to the next step or loop. |
| Each `var` counts that far. | It passes a lane whose missing statement stood between the `var` and its test. |
| A computed `var` counts for good. | It passes `var credit: 0..4 = first_credit(i);` with no grant. |
| Arguments are state too. | This bug's own report asks for `while (forever)` with a constant argument. |

**Its cost.** A correct lane that `var on: bool = SPARE;` switches off is `stuck` again, as in 0.5.0. Each compilation copies the program once more; its time was not measured.
[Three tests changed](../changed-tests/var-is-state.md). Six new rows of `variable-that-nothing-moves-excuses-no-hang.ring` failed before the fix.

**Left.** A lane whose credit is a routine's own parameter, is given a constant and is never set, is `safe`, where 0.5.0 says `stuck`. That is the text of `fn serve(i)` with `i < LANES`, which this bug is about. `test_a_lane_whose_credit_is_an_argument_that_nothing_moves_keeps_its_goal` is expected to fail.

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: only an `exempt` lifts a duty. The lane whose credit is an argument is in `tests/cli/test_exempt.py`, and no test is expected to fail.
