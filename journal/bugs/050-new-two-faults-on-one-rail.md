# Two faults of the primary excuse a standby that never works

State: open

**Found by** a tester of the fix of [bug 1](050-01-plain-abort-excuses-dead-standby.md) (a model).

**How it showed.** A client reconnects its primary once, and then turns to a standby where nobody answers. With two losses that is `safe`, as in 0.5.0. So is an heir that takes over by `suspects`, and whose link the store has closed by a slip.

**Cause.** `lack_of_faults` compares the count of all faults with the number of rails, and `lack_of_strike` takes any struck end, even another ring's. `suspects` joins no rings.

**Fix.** None yet. To count the rails that were struck, and only those of the ring, has not been tried.

**Test.** `test_two_faults_of_the_primary_excuse_no_broken_standby` is expected to fail.
