# Tests changed for dead adapters and time-outs

Not yet read by a second reader.

- `ERROR=DEATH` in `closed-end-lands-its-result.ring` and `failed-request-reads-its-source.ring` expected `safe`, which was [the bug](../bugs/050-k6-runs-that-the-model-lacks.md). Each now expects the violation, and `safe` of the ways to wait.
- `Grounds.WhatAFailedRequestCannotDoIsNamedWhereItCanFail` asks for the old phrases on `srd`, where they still hold, and for the new one on RC.
- The expected failure `test_a_result_can_land_between_a_time_out_and_its_completion` is gone, since no driver that was read has that run. `ERROR=TIME_OUT` in the first file demands the opposite, as it did before.
- `test_a_responder_that_resets_twice_can_still_lose_a_write` expected `incomplete`, and `safe` after `drained`. That was [a false `safe`](../bugs/050-new-responder-that-resets-first-never-discards.md). It now demands the violation of both.
- `SequenceNumbers.LeaveJustTheOutcomesThatAResponderAllows` wanted only those outcomes of its responder that the model had. It now wants them all, which is stricter.
