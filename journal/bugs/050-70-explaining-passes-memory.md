# Explaining a result passed `--memory`

State: fixed

**Found by** a tester of stress (a model).

**How it showed.** `check --memory 256M` took 1,178 MiB after its compile had been stopped at the limit.

**Cause.** The list of reductions that were off repeats that analysis in the command's own process, where nothing could refuse it memory.

**Fix.** It can be refused, and the result then has no such list.

**Cost.** None.

**Test.** `test_what_explains_a_result_keeps_to_the_memory`.
