# A host that `crashes` had no caveat with a budget of 0

State: fixed

Found by a tester who modelled protocols from the field (a model). A log that loses a confirmed append was `safe`, and covered "every kind of fault allowed".

**Cause.** Caveats knew only budgets above 0.

**Fix.** The result notes it, and a caveat names `crashes = 0`.

**Cost.** Not measured.

**Test.** `tests/cli/test_empty_passes.py`.
