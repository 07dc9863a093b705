# `Assumes` left out limits of the model
State: fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** Five limits that the documents admit, and the one lock of all `atomic` blocks, were in no result.

**Cause.** Nobody had added them.

**Fix.** Each is named where the variant can feel it. That makes the line true, and adds no execution.

**Cost.** None.

**Test.** `Grounds.EachLimitOfTheModelIsNamedWhereItApplies` in tests/report/grounds_test.cc.
