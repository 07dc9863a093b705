# A `safe` did not say that it needs more receives

State: fixed

Found by a tester who read the rules (a model). Since `depth` no longer states the receives, writes with `imm` to a peer that never calls `recv` were `safe`, and neither a caveat nor `Assumes` said what that took. So were two peers that each send six messages before either receives. With `depth = 2`, 0.5.0 calls both `stuck`.

**Cause.** The job raises `notices` until none waits, which can end a hang. `Assumes` said so only of a variant with a `recv`.

**Fix.** `Assumes` says it of every variant that posts a notice. A `safe` that raised the receives for notices that wait has a caveat, with their number and the setting to state.

**Why `safe` is the true verdict.** A second reader (a model) weighed `stuck`, and agrees with the first.

- A `safe` speaks of the bounds that a variant states, and one that it does not state decides no `stuck`. Neither variant says how many receives it has, and each is right with six.
- The `stuck` of 0.5.0 was [bug 13](050-13-depth-bounds-receives.md) from its other side: the size of the send queue was taken for the number of receives. With `depth` left out, 0.5.0 too calls both `safe`.
- To demand every number of receives, as is done where notices are refused, would fail each correct variant that posts all its receives in advance. A refusal is different: it is an outcome that the code sees and must handle.
- A variant for which no number is enough is not `safe`. One that sends for ever to a peer that never receives ends `incomplete` and names `notices`. With `N = any` it gets no proof.

With `notices` stated, the hang is `stuck`. That is the upgrade step of bug 13.

**Cost.** A correct variant whose notices merely wait for a while gets the caveat too. Telling the two apart takes a whole search for each number of receives, which was not tried.

**Test.** `tests/cli/test_raised_receives.py`.
