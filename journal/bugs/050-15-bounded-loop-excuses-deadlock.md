# A bounded `for` made a deadlocked process count as endless

State: fixed

Found by a reviewer of the code (a model). Beside a heartbeat, a process behind an `await` that parameters made false was `safe`.

**Cause.** The code behind that `await` was removed, its end included, and any loop before it then made the process endless.

**Fix.** A process is endless only if its end is out of reach even when every `await` passes. A loop does not count if it can be left for a wait that constants close.

**Cost.** None that we could measure.

**Test.** `tests/litmus/process-that-leaves-its-loop-must-end.ring`, which fails on 0.5.0.

The proposed fix had only the first condition. That misses a `choose` with no arm on, and a closed `await` inside an endless loop.
