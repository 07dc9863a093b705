# A gateway's JSON error hid a saved job's key

State: fixed

Found by a reviewer of the code (a model). `submit` printed an exception of the JSON library, tried no other coordinator, and gave no key.

**Cause.** `error_of` threw on members of another type. So did an answer of 200 that was not the API's.

**Fix.** The types are checked, and each such answer leaves the fate unknown, as in [the bug before](050-88-proxys-503.md).

**Cost.** Not measured.

**Test.** `tests/cli/test_client_retries.py`, `test_a_proxys_own_answer_leaves_the_fate_unknown`.
