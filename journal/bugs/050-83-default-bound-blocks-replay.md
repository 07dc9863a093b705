# A default bound blocked the old run, and the replay passed

State: fixed

**Found by** a tester of the clients (a model).

**How it showed.** An edit added two writes that order nothing. The last found the default `unplaced` full, so the old run was called impossible, with status 0.

**Cause.** The replay looked for waits only after the point where the old run stopped.

**Fix.** Status 0 now comes only from a [check of the whole variant](../replaying-on-a-fix.md). If that check raises bounds, the old run is followed again with them.

**Cost.** That page has it.

**Test.** `test_a_default_bound_does_not_block_the_old_run` in `tests/cli/test_replay_on.py`.
