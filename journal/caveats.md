# What a `safe` should confess

**Problem.** A caveat that is always there is never read, and a missing one lets a weak `safe` pass for a strong one.

**Slots.** "No word was written remotely twice" misses the usual case: a ring's tail is rewritten even when no slot is. So
arrays are judged one by one, and single words count only towards the general statement.

The engines keep no history. They only note a write that lands on a word which no longer has its initial value. That
misses a slot that the consumer clears between uses, so before the caveat is given, a few random runs look for a second
write.

**A wrong guess:** that both engines would then give the same caveats. A test over all litmus files found two where the
fast engine said that no slot was reused and the reference checker did not. In both, nothing reads the word, so the fast
engine keeps no value for it, and the random runs did not happen to show the second write. A word that nothing reads is
no slot, so those are now left out, and the engines agree on every file. The error that remains possible is a caveat too
many.

**Only for `safe`.** A search that stopped at a violation or a limit has not reached most statements, and saying so would
bury the trace. Its coverage is in the JSON, marked as not complete.

**Text comes from the stored object.** `check`, `wait` and `report` all render the same JSON, which holds the caveats and
a violation's opening sentences. So a report on 300 jobs fetches no trace and compiles nothing.
