# Two faults of the primary excuse a standby that never works

State: fixed

**Found by** a tester of the fix of [bug 1](050-01-plain-abort-excuses-dead-standby.md) (a model).

**How it showed.** A client reconnects its primary once, and then turns to a standby where nobody answers. With two losses that is `safe`, as in 0.5.0. So is an heir that takes over by `suspects`, and whose link the store has closed by a slip.

**Cause.** `lack_of_faults` compared the count of all faults with the number of rails, and `lack_of_strike` took any struck end, even another ring's. `suspects` joined no rings.

**Fix.** A state keeps a bit for each rail that was ever struck, and a plain `abort` needs them all. A probe on a rail's path stands for it. The end in error must be of the ring, and `suspects` joins all of its host.

**What failed.** The old bit `struck` would not do, since a `reset` clears it, and a correct ring may mend its primary. To ask it of every rail failed a ring that only reconnects over a `reliable` manager, so we exempted such a channel. That and the probe's strike [passed broken failovers](050-01-plain-abort-excuses-dead-standby.md). The first went, and the second is narrower.

**Cost.** A bit for each rail and probe. A correct ring that reconnects, beside a second queue pair that could be a standby, now needs a name.

**Test.** `tests/litmus/abort-after-two-faults-on-one-rail.ring` and `abort-of-an-heir.ring`.
