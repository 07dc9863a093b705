# `--assumptions` did not try `placement = any` on reads
State: fixed

Found by a trial as a demanding user (a model).

**How it showed.** A ring that leans on the order in which results land was told that no weaker setting applies.

**Cause.** The setting was tried only for variants with a write.

**Fix.** It is tried for reads and atomics too. I held each other row against docs/fabric.md, and found no such gap.

**Cost.** One more search for such a variant.

**Test.** `Grounds.PlacementIsWeakenedForResultsToo` in tests/report/grounds_test.cc.
