# A retry counted as the reuse of a slot
State: fixed

Found by a trial as a demanding user (a model).

**How it showed.** A ring with no flow control, 3 messages and 64 slots was `safe` with no caveat, and was said to cover the
reuse of its slots.

**Cause.** The engines took any remote write to a word that was off its initial value for reuse. A retry is one, and so is
the first write after a local store.

**Fix.** Only random runs of literal steps now count, since they have a history. A word is reused if it is loaded before a
delivery, is changed by a remote write, and is loaded before a delivery again. Two writes in a run without faults were not
enough: a ring may mark a slot before it fills it, or send on two paths. The error that is left is a caveat too many, where
reuse takes a rare schedule. The caveat now also holds for `any` and for parts.

**Cost.** Nothing that shows in the times of the 11 examples, which all keep their reuse.

**Test.** `Caveats.OnlyASecondMessageReusesASlot` in tests/report/result_test.cc.
