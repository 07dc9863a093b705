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

**Left.** A later tester (a model) found that the same spin with a body still loses its goal. 0.5.0 says `stuck`, so this false `safe` is new with the fix. A test in `tests/known_issues/test_false_safes.py` is expected to fail.
