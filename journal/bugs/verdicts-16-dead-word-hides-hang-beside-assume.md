# Beside an `assume`, dropping a dead word lost a hang

State: fixed

Found by a tester of the reductions (a model). `--literal` found a hang that every other search called `safe`.

A set of states was no hang if some thread could leave it and did not move in it. Joining states joined a fair cycle to an unfair one. Now a thread is also
treated fairly if the set has a quiet state in which it cannot move, which stays true in any larger set. See [15](verdicts-15-assume-hides-hang.md), also for the cost.

Test: `tests/litmus/assume-hang-lies-within-a-larger-cycle.ring`.
