# A buffered post shows its adapter a later receive

State: fixed

Found by a tester (a model), before any release had it. It was a false `safe`. A thread stores, posts on the adapter of an `srd` end, calls `recv` there, and loads a word while its store is still buffered. News on another adapter should be able to outrun that receive.

The first round rings the doorbell at the `recv`. The post joined its send queue only later, and so counted as coming after the receive. No notice was ever dropped, so no round with late receives followed.
Now such a doorbell counts as seen out of turn, and its receives are late from the start. Letting a buffered post carry its own count would also do, but needs a field in both engines' states.
Only variants with a store, a post and a `recv` in that order pay. `srd-reorder` keeps its 19,197 states.

**Test.** tests/litmus/buffered-post-shows-no-later-receive.ring.
