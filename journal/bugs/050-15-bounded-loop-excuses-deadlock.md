# A bounded `for` made a deadlocked process count as endless

State: partly fixed

Found by a reviewer of the code (a model). Beside a heartbeat, a process behind an `await` that parameters made false was `safe`.

**Cause.** The code behind that `await` was removed, its end included, and any loop before it then made the process endless.

**Fix.** A process is endless only if its end is out of reach even when every `await` passes. A loop does not count if it can be left for a wait that constants close.

**Cost.** None that we could measure.

**Test.** `tests/litmus/process-that-leaves-its-loop-must-end.ring`, which fails on 0.5.0.

The proposed fix had only the first condition. That misses a `choose` with no arm on, and a closed `await` inside an endless loop.

**A second reader** (a model) agrees that the proposal was too little, and found that the fix was too. The same process was still `safe` if its `choose` also had an arm that aborts on `failed`,
or if it waited in `while (!has_room(q) || BATCH > SLOTS) { }`. With the constant passed to a routine, 0.5.0 had said `stuck` of both, so following constants had made new false `safe`s.
Now neither a `for` nor a `while` with an empty body makes a process endless, and such a `while` switches nothing off. The test has them as `WATCHES_TOO`, `SPINS` and `SPINS_IN_A_ROUTINE`.

**Left**, by reading: a bounded `while` with a body still counts as a loop, ahead of a `choose` whose only open arm aborts. So does a wait that constants close, if it spins with a body.

A test in `tests/known_issues/test_false_safes.py` is expected to fail for what is left.
A later tester (a model) showed the spin with a body. If a routine's argument closes it, 0.5.0 says `stuck`, and [that case is mended](050-22-switched-off-lane-is-a-goal.md).
