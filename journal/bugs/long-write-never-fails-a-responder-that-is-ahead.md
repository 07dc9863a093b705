# A long write never failed a responder that was ahead

State: fixed

Found by a tester (a model), from a reader's suspicion. 0.4.0 has it too.

A requester writes once, waits for `drained`, and resets alone. Its responder still expects the second sequence number. If the next write takes two packets, the first passes for a duplicate.
The second has the expected number but begins no write, so the responder goes into error. The model lacks that step, and withheld `safe` only in a search that followed strays.
Here no stray meets a reset, so there was no such search, and `assert(!failed(q))` at the responder was called `safe`.

Every search now withholds `safe` there. A trace would need a new rule of the fabric, which was not built.

**Cost.** No state changes. Under `reuse = same`, a correct ring with writes of several words is `incomplete` if it posts between its own reset and its peer's, even after a wait for `drained`.
That holds too if the peer is in error, or the write fits one packet, where nothing could mix. No litmus test, field bug or example changed its verdict.

**Test.** `test_a_long_write_can_fail_a_responder_that_is_ahead` in tests/cli/test_strays.py.
