# A replay passed though a stray follows

State: fixed

**Found by** a tester of resets (a model).

**How it showed.** An edit left a retransmitted copy that outlives a reset. The replay said that it had seen all 14 states that follow.

**Cause.** The old run was applied with no observer, so a reset in it that met strays went unnoticed. Held loads on Arm were lost in the same way.

**Fix.** Status 0 now comes only from a [check of the whole variant](../replaying-on-a-fix.md).

**Cost.** That page has it.

**Test.** `test_a_stray_of_the_old_run_is_followed` in `tests/cli/test_replay_on.py`.
