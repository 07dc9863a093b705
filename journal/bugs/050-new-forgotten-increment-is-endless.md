# A process that forgets to count is taken to be endless

State: open

**Found by** a tester of the fix of [bug 15](050-15-bounded-loop-excuses-deadlock.md) (a model). 0.5.0 rightly says `stuck`.

**How it showed.** `var sent: 0..N = 0; while (sent < N) { ...; progress; }` is `safe` without its `sent += 1`. With a shared goal, so is such a process that is dead in an `await`.

**Cause.** `is_endless` takes a variable that starts at a literal for a constant, and any `progress` for work, even one that another thread serves.

**Fix.** None yet.

**Test.** None yet.
