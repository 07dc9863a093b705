# `Assumes` stated orders that the model does not keep
State: fixed

Found by a trial as a demanding user (a model).

**How it showed.** On SRD, or with device memory, it said that a notice comes after the data before it, above a trace in
which it did not.

**Cause.** Each phrase followed from one setting alone.

**Fix.** src/report/model_limits.cc makes the phrases, and excepts what other settings take from them. The same mistake was
in those for `flush`, `atomics = ordered` and `landing = ordered`. The line `Settings` now names an unordered transport.

**Cost.** None.

**Test.** `Grounds.NoOrderIsAssumedThatTheModelDoesNotKeep` in tests/report/grounds_test.cc.
