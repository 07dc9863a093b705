# A cancelled job passed where `incomplete` was expected
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A job of 0 states passed the night, though the variant had a violation within its limits.

**Cause.** Only the verdict was compared.

**Fix.** An `incomplete` is undecided if the scheduler ended the job, if the search failed its own checks, or if it had found
a violation.

**Cost.** A variant that is expected not to fit needs a `max_states`.

**Test.** `test_only_a_limit_makes_an_incomplete_as_expected` in tests/cluster/test_nights.py.
