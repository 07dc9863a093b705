# Two locks that are written as `atomic` are one
State: fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** Races between two real locks were not searched if both were written as `atomic` blocks on one host.

**Cause.** A block could only take its host's lock. This entry once said that no fix was possible, since no checker can tell which blocks stand for different locks. The variant can say so.

**Fix.** `lock NAME on HOST;` and `atomic (NAME) { }`. Each lock is a word of its own, so merging, pulling, parts and proofs needed no new argument. Three places had assumed one lock to a thread: the unlock that passes no store,
in the native store buffer and in its events, and the words that a lock guards on Arm, which now need one lock that readers and writers have in common.
`lock` is no reserved word, and `atomic(x);` is still a call of a routine with that name. Blocks that name no lock share one as before, and `Assumes` says so.

**What was rejected.** A computed index, as in `atomic (locks[i % 4])`. Whether a nested block takes its lock again would then be known only to a run. An `if` over the locks does the same.

**Cost.** None.

**Tests.** `named-locks-exclude-only-themselves`, `named-locks-in-opposite-orders-deadlock` and `arm-each-unlock-passes-no-store` in tests/litmus, `Errors.InLocks` and `Errors.SpareWhatIsNamedLock`.
