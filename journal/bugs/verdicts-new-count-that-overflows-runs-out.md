# A count that overflows passed for one that runs out

State: fixed

Found by a tester (a model), by reading, before any release had it. A variable whose type has all 64 bits wraps with no `range` violation, so a loop can add `1 << 62` to it for ever.
Two reductions took such a loop to end:

- Due deliveries held a thread that spins in it to be bound to deliver, and judged none of its quiet states.
- Finite runs took an `abort` beside it for a way out, though a fair run can put that off.

Both said `safe` of a `stuck` variant. Random runs or the second search caught the small cases. With 60,000 steps before the lost write, the whole job said `safe`.

The test "this adds to its own variable" was written three times, and none asked whether the sum can overflow. It is now `drift_of` in `src/merge/counters.h`, which the heads of loops use too.
`adds_to` there already asked. A rank in `headway.cc` need not, since any order is sound.

**Cost.** A loop whose count can overflow gets neither shortcut. No example has one.

**Test.** tests/litmus/count-that-overflows-ends-no-loop.ring, and the planted bug `counter-of-64-bits-runs-out`.
