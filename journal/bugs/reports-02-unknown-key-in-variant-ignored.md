# An unknown key inside `variant` was ignored
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** `"params"` in place of `"defines"` gave 200, and the defaults were searched and were `safe`.

**Cause.** The variant was read by the code that reads traces, which tests no unknown keys.

**Fix.** A submission's variant, and each of its files, goes through `Fields` too.

**Cost.** None.

**Test.** `test_an_unknown_key_in_a_variant_is_refused` in tests/cluster/test_nights.py.
