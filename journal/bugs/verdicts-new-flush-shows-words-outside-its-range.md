# A flush makes words outside its range visible

State: open

Found by a tester (a model), by reading.

**What is wrong.** `flush(q, remote)` uses its range only for persistence, and waits for every earlier write. So a flush of the wrong word is `safe`, in both engines.
`ibv_wr_flush` takes an address, a length and a level, `IBV_FLUSH_RANGE` or `IBV_FLUSH_MR`, whichever its type is. The result does list "a flush covers all earlier writes" among its assumptions.

**Options.** Neither was built. The flush could wait only for the items ahead of it that lie in its range, which changes the literal rule, its native twin and its pulled event.
To refuse a range with `type = visible` would leave the same gap in a persistent flush.

**Test.** `tests/known_issues/test_flush_ranges.py`.
