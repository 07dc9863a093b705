# `replay --on` passed on a sample, and other answers rest on one
State: fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** A fix that blocked the old trace exited with 0 after 30,000 states and 300 runs, with its bug behind a
long loop. I reproduced that.

**Cause.** The status did not depend on whether the search had ended.

**Fix.** After a sample, `replay` checks the whole variant, up to 2,000,000 states, and exits with 3 unless that is `safe`.
The other parts of the entry I judged by reading. A cover that a proof allows and no sampled run reaches fails
`--require-covers`, a bound can be named needlessly under `any`, and a slot's reuse can be missed: each errs towards a
caveat, and says so. Reuse no longer counts as reached under `any`. A wrap of a phase still does, but a proof covers every
length, and `Covered` does not claim it. A summary that omits the cause, and the marked line numbers of a reused result,
state nothing false.

**Cost.** The time of that check, where the sample was not everything.

**Test.** `test_a_sample_does_not_pass_a_fix` in tests/cli/test_statements.py.
