# A violation that only a default bound hid passed with status 0

State: fixed

**Found by** a trial as a demanding user (a model), and by a reading of the journal.

**How it showed.** A missing `mfence` was caught with one store before the load, and `safe` with two, since the third store pushed the flag out of the default
buffer of 2. `check` printed "A bound hides a violation" and exited with 0. With eight stores, or a larger job, even that line was missing.

**Cause.** The design: the extra search was one try at one value, with a tenth of a second of work, and it could change only caveats.

**Fix.** `Stage` runs whole rounds at doubled values for as long as a bound that the variant does not state makes a step wait (`src/job/default_bounds.cc`). The job's result is
the last round's, so a cover or an `abort` that only more room reaches is reported too. Three things were not obvious:

- `-D fabric.unplaced` sets every queue pair, also one that states its bound, and a violation found so would not be the user's. So there is now `-D fabric.unplaced.PAIR`, which also
  lets the trace carry the values with no change to its format.
- `--literal`, `--reference` and `--small-steps` gave the same false `safe`. Raising the bounds in their own steps would wait far more often and spoil their counts, which tests compare. So
  they search the variant as written, and their `safe` stands only if the ordinary job is safe.
- My first budget was 2,000,000 states for each raised search. `srd-reorder` has 61,430 states at 10, 154,370 at 20 and 443,450 at 40, but these took 0.9, 2.5 and 22 s on three threads, and 80
  had not ended after 40 s: a state costs more as the queue grows. Transitions would measure that, but they depend on the order of arrival. So the budget halves with each round.

- A developer (a model) then found a plain clock, `loop { ticks += 1; }`, undecided, since its buffer fills at any size. Nobody else reads that word, so nothing can tell. Such a thread's
  waiting no longer counts (`src/language/passes/private_stores.cc`), and nor does that of a probe which writes to a word that nothing reads.

**Cost.** Each round is one more whole search. Of the examples, benchmarks and litmus files, 11 needed one more round and stayed safe. `srd-reorder` never stops waiting,
and now states `unplaced = 5`. The nights' times are in [the cost of 0.4.0](../cost-of-0.4.0.md).

**What remains.** The trace is the shortest at the bounds that it names. A violation that needs a bound beyond the budget leaves the job `incomplete`.

**Test.** `tests/cli/test_default_bounds.py`, and `tests/cluster/test_chains.py`.

A tester of the reductions' fixes (a model) found that `replay --on` refused such a trace once its queue pair was renamed; a raised bound is now inherited only by a queue pair of that name. Its search on
from a blocked execution raised no bound, so after such a rename it passed an edit that mended nothing. It now tries the trace again with each default that made a step wait raised, up to three times, and
then leaves the answer to a check of the whole variant. That costs a search of up to 30,000 states for each raise. `test_a_default_bound_does_not_pass_an_edit_that_mends_nothing` in
tests/cli/test_statements.py was seen to fail before.
