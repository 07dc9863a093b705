# The default bound on a pool's notices caused violations

State: fixed

**Found by** a tester who read the reductions (a model).

**How it showed.** A receiver that reposts its receives at once, and reaps its notices in a batch, was `stuck`, or under `srd` had a send refused, though it stated no bound.

**Cause.** Bounds were raised only after a `safe`. That is right for queues that drain by themselves, where less room only takes runs away. A full queue of notices blocks, refuses or drops.

**Fix.** A trace must also replay with the most places for notices that the language allows. If it does not, it is not shown, not even as an early trace, and the job goes on with more places. The
other engines hand such a variant to the ordinary job. `-D fabric.notices.PAIR` no longer counts as stating the bound, since the process that replays could not tell it from a raised one.

The search's coverage could have told that the bound was felt, but at a violation that depends on the order in which states arrive.

**Cost.** One more replay of a violation, in a variant with a pool and no stated `depth`. Not measured. A hang in which notices pile up without end is now undecided until `depth` is stated.

**Test.** `test_the_default_bound_on_notices_invents_no_violation`, which fails without the fix.
