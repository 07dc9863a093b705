# A leader that lacked the memory for the parts turned a finished `safe` into `incomplete`

State: fixed

**Found by** a reading of the journal, and then a tester of the workers and the scheduler (a model).

**How it showed.** The whole was searched to its end, and the result was `incomplete` if the small worker led.

**Cause.** The parts ran in the leader's memory alone, and a lack of it replaced the outcome of the whole. A test pinned that, and went with the code.

**Fix.** As for [the race of the parts](jobs-03-parts-lose-race.md), which has the cost: each part is an ordinary search.

**Test.** `tests/job/chain_test.cc`, which holds the order of the searches with no timing: the whole never runs beside a part.
