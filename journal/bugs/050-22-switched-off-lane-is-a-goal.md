# A lane that a routine switched off was still a goal

State: partly fixed

Found by a reviewer of the code (a model). The same guard was `safe` in place, and `stuck` in a routine or a `?:`.

**Cause.** Goals were numbered by the constants within each branch's own expression.

**Fix.** `passes/constants.cc` follows constants through arguments, results, `?:` and variables that are set once. It runs straight after lowering, so every later pass sees the same branches and indexes.

**Cost.** One pass over the code.

**Test.** `tests/litmus/progress-is-switched-off-by-any-constant.ring`, which fails on 0.5.0.

We did not move the whole analysis of ranges forward. It would switch off a lane whose credit a bug never grants, and so hide its hang. Under `arm` it would also drop branches that depend on a load.

**A second reader** (a model) agrees with following constants and not ranges. Ten variants with `mod` types, arrays, records, `any` and a `poll`'s id showed no wrong constant.
But a dead lane that spun in `while (!has_room(q) || credits == 0) { }`, with a constant 0 in `credits`, had lost its goal, and went from `stuck` to `safe`. Such a `while` now keeps what follows it on, as an `await` does. The test has it as `A_SPIN`.
A lane behind `if (credits > 0)` does become `safe` if no statement sets `credits`. That is the documented rule, as for a parameter in its place.

A later tester (a model) found that the same spin with a body still lost its goal, where 0.5.0 says `stuck`. Now a constant that comes by an argument or a variable switches nothing off if it closes
the exit of a loop whose condition also tests state, and the thread can then neither end nor make progress. A first try asked only for the second condition, and made idle lanes `stuck` again. The test is `tests/litmus/spin-that-an-argument-closes-is-stuck.ring`.
A second try did not ask for a test of state, and the rewriting test showed that `while (ENDLESS)` then depended on its spelling.

**Left.** A loop with a body whose whole condition is constant counts as endless, now also by an argument, where 0.5.0 said `stuck`. The same constant, written in the loop's condition itself, still makes the loop an endless one, as in 0.5.0. That is the rest of [the bounded loop's bug](050-15-bounded-loop-excuses-deadlock.md), whose test is expected to fail.
