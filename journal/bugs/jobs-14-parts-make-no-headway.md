# A job that its parts decide never ended in a failing fleet

State: fixed

**Found by** a tester of the record of clients' requests (a model).

**How it showed.** After 24 restarts of its worker the job stood at the same count.

**Cause.** Neither a part's levels nor a finished part reached the log or the job's note.

**Fix.** As for [the race of the parts](jobs-03-parts-lose-race.md), which has the cost: each part is an ordinary search.

**Test.** `tests/job/chain_test.cc` gives each search only the note, and `tests/cluster/test_chains.py` sees a part's levels at the scheduler.
