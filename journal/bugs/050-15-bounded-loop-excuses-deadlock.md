# A bounded `for` made a deadlocked process count as endless

State: fixed

Found by a reviewer of the code (a model). Beside a heartbeat, a process behind an `await` that parameters made false was `safe`.

**Cause.** The code behind that `await` was removed, its end included, and any loop before it then made the process endless.

**Fix.** A process is endless only if its end is out of reach even when every `await` passes. A loop does not count if it can be left for a wait that constants close.

**Cost.** None that we could measure.

**Test.** `tests/litmus/process-that-leaves-its-loop-must-end.ring`, which fails on 0.5.0.

The proposed fix had only the first condition. That misses a `choose` with no arm on, and a closed `await` inside an endless loop.

**A second reader** (a model) agrees that the proposal was too little, and found that the fix was too. The same process was still `safe` if its `choose` also had an arm that aborts on `failed`,
or if it waited in `while (!has_room(q) || BATCH > SLOTS) { }`. With the constant passed to a routine, 0.5.0 had said `stuck` of both, so following constants had made new false `safe`s.
The second fix set apart a `for`, and a `while` with an empty body. The test has them as `WATCHES_TOO`, `SPINS` and `SPINS_IN_A_ROUTINE`.

That left a bounded `while` with a body ahead of a closed wait, and a closed wait that spins with a body, which a later tester (a model) showed.

**The last fix** replaces all those rules by [one for every wait](050-22-switched-off-lane-is-a-goal.md). Beside a wait that constants close, a loop makes a process endless only if no run can leave it, and it either has no way out in its text, or leads to a `progress`.
A first try asked that of every loop. An existing test showed that it made a watchdog `stuck` that spins until it aborts.
The test now has a bounded `while` too, and fails without this fix. Two of its loops were `while (THEN == ...)` with no `progress`, and expected `safe`. That is the very shape of a closed spin, so they are now a `loop` and a `while (true)`. `RUNS_ON` is `safe` only with a `progress`.

A tester of that fix (a model) found one more: `var sent: 0..N = 0; while (sent < N) { ...; progress; }` with no `sent += 1` was endless, where 0.5.0 says `stuck`. The rule for variables that start at a literal now holds for every process beside a `progress` too.
`variable-that-nothing-moves-excuses-no-hang.ring` shows it. Two of the tester's variants stay `safe`, since the manual calls them endless in any spelling: one is in a `loop` with no way out, and one in a loop that an argument closes and that serves a shared goal.
