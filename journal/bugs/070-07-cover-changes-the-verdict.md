# A call hid behind a store only if something read that word

State: fixed

**Found by** a tester of the fabric (a model).

**How it showed.** A `cover`, an invariant or a load that never ran turned `safe` into a violation. 0.6.0 has it too.

**Cause.** `find_buffered_calls` counted only stores that others use. But any store holds a call back, while later loads pass both.

**Fix.** Every store counts. Likewise under `arm`, a store to a persistent word can now pass a load though no other thread reads it, since a `recover` block can after the next crash.

**Cost.** None on the examples and the benchmark protocols.

**Tests.** `call-hides-behind-a-store-that-nobody-reads.ring`, and `Scenes.ThreadsThatNeverWakeChangeNoRun`.
