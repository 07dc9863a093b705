# `Assumes` left out limits of the model
State: fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** Five limits that the documents admit, and the one lock of all `atomic` blocks, were in no result.

**Cause.** Nobody had added them.

**Fix.** Each is named where the variant can feel it. That makes the line true, and adds no execution.

**Cost.** None.

**Test.** `Grounds.EachLimitOfTheModelIsNamedWhereItApplies` in tests/report/grounds_test.cc.

A tester of the clients (a model) found two more limits of the fabric's page that it did not name, and a third had been added since: an atomic's arrival, the lateness of a `post_recv`, and a request that runs twice after a reset. Each is now named where it applies, and `Grounds.EachLimitOfTheModelIsNamedWhereItApplies` holds that.
