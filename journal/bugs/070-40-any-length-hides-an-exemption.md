# "Safe for every N" left out an `exempt` of short lengths

State: fixed

- **Found by** a tester of the rules (a model).
- **How it showed.** With `const TINY = N < 2; exempt messages when TINY;` the result had no claim.
- **Cause.** Claims were read from the program of the long lengths alone.
- **Fix.** Each short length adds those of its claims that the forms lack, also for `abort` and `may_abort`.
- **Cost.** None.
- **Test.** `tests/cli/test_wraps.py`: `test_a_proof_for_every_length_names_what_only_short_ones_are_exempt_from`.
