# A post behind no buffered store was never passed by a later load

State: fixed

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** `poll; post; load`, beside a thread that sets the loaded flag and resets the post's end, was `safe`. A `has_room` that never ran gave the `poll` a store, and so the violation.

**Cause.** A post could be late only behind another store, though it is a store itself.

**Fix.** A post begins with a store of its own where a later step can pass that, and another thread resets its end or acts on a false `has_room`.
A timer or an `arm` behind a `poll` is still late only behind a store that the model has.

**Cost.** None on the examples and the benchmark protocols.

**Test.** `load-passes-a-lone-post.ring`.
