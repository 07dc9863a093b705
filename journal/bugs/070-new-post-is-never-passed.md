# A post behind no buffered store was never passed by a later load

State: partly fixed; the rest: open

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** `poll; post; load`, beside a thread that sets the loaded flag and resets the post's end, was `safe`. A `has_room` that never ran gave the `poll` a store, and so the violation.

**Cause.** A post could be late only behind another store, though it is a store itself.

**Fix.** A post begins with a store of its own where a later step can pass that, and another thread resets its end or acts on a false `has_room`.
So does a `poll` or `recv` whose queue another thread tests, if it can follow another call, which the same tester showed.
So does a shared `arm` there (`call-hides-an-arm.ring`). A timer behind a `poll` is still late only behind a store that the model has.

**Cost.** None on the examples and the benchmark protocols, once picks are narrowed first. Without that, rings that index one array of queue pairs seemed to share ends, and had twice the states. `arm-pollers-look-only-under-their-lock.ring` has twice the states, and needed a `store_fence` between its last `recv` and its flag.

Three tests of late receives (070-02) then found their violations without them. They now have a fence ahead of the receive, more seeds, and an `arm` in place of the post.

**Tests.** `load-passes-a-lone-post.ring`, `call-hides-behind-an-earlier-call.ring` and `arm-store-passes-a-hidden-call.ring`.
