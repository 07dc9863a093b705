# Tests changed when each `var` became state

The rule is in [bug 22](../bugs/050-22-switched-off-lane-is-a-goal.md). No `stuck` became `safe`.

- `progress-is-switched-off-by-any-constant`: `A_VARIABLE` was `safe` and is `stuck`. The new row `A_CONST` is its upgrade step.
- `variable-that-nothing-moves-excuses-no-hang`: `NOTHING` switched a goal off by a `var` that starts at a `const`. That is now the `stuck` row `A_CONST`, and `NOTHING` tests a result at once.
- `rewriting_test`: in a variant with `progress`, a timer, or streams and crashes, the variable that carries a parameter has a type of one value, and the dead code's flag comes from a call. That is less strict, by design: a wider `var` no longer has the meaning of a constant there. Other variants are rewritten as before, but for that flag.

**A second reader** (a model) finds the two litmus changes stricter, and that of `rewriting_test` weaker.
