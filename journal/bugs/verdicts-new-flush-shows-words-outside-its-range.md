# A flush makes words outside its range visible

State: fixed

Found by a tester (a model), by reading.

**What was wrong.** `flush(q, remote)` used its range only for persistence, and waited for every earlier write. So a flush of the wrong word was `safe`, in both engines.
`ibv_wr_flush` takes an address, a length and a level, `IBV_FLUSH_RANGE` or `IBV_FLUSH_MR`, whichever its type is.
Under `atomics = any` a flush could also pass an earlier atomic. That was a false violation by the rxe cover letter as [crashes.md](../crashes.md) records it, which is our only source for this.

**The fix.** A flush with a range or `type = persistent` waits for the words and updates ahead of it in its range, and for its end's earlier atomics in that range. It waits for no notice.
A plain `flush(q)` may stand for a read, so it keeps its meaning. To refuse a range with `type = visible` would have left the same gap in a persistent flush.

**Cost.** Such a direction is not eager, its queue pair pulls nothing, and forms do not turn the words that a flush names. That now holds without crashes too. It was not measured: no benchmark has such a flush.

**Tests.** `tests/litmus/flush-shows-only-its-range.ring`, `tests/litmus/flush-covers-earlier-atomics.ring`, and `compare_variants --crashes`.
