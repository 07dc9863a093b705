# A ladder with a used key exited as `incomplete`

State: fixed

Found by a tester of the clients (a model). Nothing was submitted, and the status was 3.

**Cause.** Every refusal of a rung was taken for a size that does not compile.

**Fix.** Only `bad_variant` and `too_large` are.

**Cost.** Not measured.

**Test.** `tests/cli/test_client_retries.py`, `test_only_a_size_that_is_refused_makes_a_ladder_incomplete`.
