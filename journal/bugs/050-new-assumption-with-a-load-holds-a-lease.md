# An `assume` that loads a word makes a lease's holder `stuck`

State: fixed

**Found by** a tester of [the fixes of bug 16](050-16-lease-stops-time.md) (a model). 0.5.0 calls the variant `safe`.

**How it showed.** The holder waits for a thread that does `n = any(0, 1); assume(n <= credit);`, with `credit` in memory.

**Cause.** A false assumption is no way out while a timer is held, unless it only narrows an `any`. `narrows_a_pick` guessed that from the code, and the load stood between the two.
The same guess called a pick that a flag or routine tests `stuck`, and passed `assume(n == 1 && ok)` with `ok` false.

**Fix.** The guess is deleted. A state in which a thread has already picked may end at the assumption. From a state in which it has not, the assumption waits, so that state is `stuck` just if no pick helps.
`passes/picks.cc` copies the code between the two, and the `any` enters the copy unless the run judges `stuck`. In the search for cycles, a thread may stay at an `any` from which each pick fails.

| option | why not |
|---|---|
| Follow picked values by place. | Not built. No reading of the code can tell whether some `n` is at most `credit`. |
| Go back to the `any` on a false assumption. | Not built. It needs the variables from before the pick. |
| Judge no state between a pick and its assumption. | Not built. In a loop of picks, one place is both before the first and behind it. |

An assumption behind an `any` that is false only for now, on a word that another thread is sure to set, rescues the holder, as in 0.5.0. The thread can get past it by looking later. With no `any` before it, that is still `stuck`.

**Cost.** That code is there twice, in variants with a clock only. The analysis no longer runs in each state. Time was not measured.

**Tests.** `tests/litmus/assumption-narrows-a-pick-only-if-one-passes.ring`, of which four rows were wrongly `stuck` and four wrongly `safe`, and `tests/starved/timer-holder-counts-on-no-hopeless-pick.ring`, of which one row failed.
On 297 random variants of that kind, the fast engine, `--reference` and `--literal` agreed.

A tester of this fix (a model) found that it held.
