# A replay passed though its matcher was cut off

State: fixed

**Found by** a tester of the clients (a model).

**How it showed.** An edit mended one branch of two, and added busy threads. The matcher spent its states in the mended branch, and the status was 0.

**Cause.** The cut-off was only in the explanation's text.

**Fix.** Status 0 now comes only from a [check of the whole variant](../replaying-on-a-fix.md).

**Cost.** That page has it.

**Test.** `test_a_matcher_that_is_cut_off_passes_nothing` in `tests/cli/test_replay_on.py`.
