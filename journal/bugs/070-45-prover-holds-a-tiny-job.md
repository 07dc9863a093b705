# The prover held a tiny job until its time limit

State: partly fixed; the rest: open

**Found by** a tester of the prover (a model), in two ways. Both take `RINGCHECK_INDUCTION=1`.

**The mapping of runs.** With four `any(0, 255)` in a row, the invariant was found in 0.3 s, and the job then stood still. The mapping tries every sequence of a move's choices, and counted only the states that it kept.
It now gives a run up after 300,000 further choices. With too few mapped runs there is no proof, and the job searches. Test: `Induction.GivesUpARunWhoseMappingHasTooManyChoices`.

**Cost.** Such a variant has no proof by induction.

**Left: z3.** In two of 2,700 generated rings, one query takes minutes within its `rlimit`, whose steps have no bounded cost. A limit by the clock would end it, but the method of a result would then depend on the machine.
The cure is to search beside the attempt. That was not tried.
