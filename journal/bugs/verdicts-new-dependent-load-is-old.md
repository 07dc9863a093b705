# Under `cpu = arm`, a load that depends on another can give an old value

State: fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** A consumer loads an index and then the slot at that index, and the producer has a `store_fence` between the two stores. Arm keeps those loads in order, but the
verdict was a violation. The mistake only adds executions, so it hides none.

**Cause.** Only a fence ends a thread's old values.

**The first fix.** `passes/dependent_loads.cc` adds a fence where it can prove that this forbids nothing more than the dependency does: the index is the first word loaded since the last fence, and each load up to the next
fence depends on it. Its header has the argument. On 500 random programs with such loads, held against Arm's axioms, those with an outcome too many fell from 162 to 68, and none lost an outcome. It costs a step for each such load.

**What it left.** With another load nearby, as in a loop with no fence, the old value was still given. A fence there, or a load that always gives the newest value, would be unsound: Arm can run both loads ahead of an earlier one.
An exact rule needs each thread to know in which order its old values of different words were overwritten. Then no two writes commute, and every reduction needs a new argument.

Two cheaper ways were worked through on paper, and dropped. With a fence before each dependent load, and leave to put that load off, a loop collects one late load a round, so it is `incomplete` from the ninth message on.
Rejecting each trace in which a dependent load is old turns the false violation into `incomplete`, and can hide a true one behind it.

**The second fix** is that exact rule: [dates](../locks-and-dependencies.md). The fence stays where it applies, since it needs no old values. Its pass took a comparison in an index for a dependency, which was a false `safe`.

**Cost.** Only where a dependent load could give an old value. The writes to its array and to its index are then not pulled.

**Tests.** `arm-dependency-is-followed`, `arm-endless-ring-needs-only-a-dependency` and `arm-dependent-load-is-ordered` in tests/litmus, and tests/axioms.
