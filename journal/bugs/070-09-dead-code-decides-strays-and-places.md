# A `reset` or a write that never ran changed the verdict

State: fixed

**Found by** a tester of the fabric (a model).

**How it showed.** `drained` waited for strays only if the text had a `reset`. And under `arrival = any`, sends took places in the placement queue unless the text had a write. 0.6.0 has both.

**Cause.** Strays were kept only for resets. And 0 places for words stood for `arrival = ordered`.

**Fix.** An RC end keeps strays, under `fresh` too, wherever they can meet a reset or a thread can act on a false `drained`. Nothing else reads them, since `quiet()` can only be waited for. A discarded read is always a run that is not followed, whoever heeds its answer. A `send` counts as a write of one word for the room.

**Cost.** `assert(drained(q))` after any post is now a violation, as the manual implied. `resets-for-ever.ring` now writes, since with an atomic it is `incomplete`. None on the examples and the benchmark protocols.

**Tests.** `drained-can-be-false-for-strays.ring` and `sends-need-no-place-where-words-overtake.ring`.
