# A result depended on whether the pilot fitted in memory
State: partly fixed; the rest: open

Named by its author, and shown by a tester (a model). No release had it.

**How it showed.** A pilot that was too large for the machine was skipped. A variant under `arm` ended with `unplaced = 80` in 256 MiB, and with `unplaced = 77` and `stores = 64` in more.

**Fix.** Such a pilot now fails as a compile does: a cluster tries a larger worker, and `check` is `incomplete` and says why.
That would have cost this variant its verdict in 256 MiB, since room for 64 old values makes large code. So under `arm` the pilot leaves `stores` alone until a step has waited for it. The job fell from 36 s and 655 MB to 5 s and 123 MB.

**Also.** The pilot could raise `stores` to 5 or 7. A buffer of under 8 gets the code that is meant for a stated one, so a trace need not replay with more room. It now gives at least 8, as doubling does. No wrong verdict was shown.

**What is left.** Under `arm`, once `stores` has waited, the pilot can need more memory than any search of the job. [A later entry](050-k31-answer-depends-on-the-machine.md) has the expected failure.

**Tests.** `test_nor_on_whether_the_pilot_fits_in_memory` and `Pilot.ItGivesAStoreBufferAtLeastEightPlaces`.
