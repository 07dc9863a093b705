# A metric had the label `not reached`, with a space

State: fixed

Found by a tester who kept a record of requests (a model). A query for the documented `not_reached` never matched.

**Cause.** A slip, which the test had copied.

**Fix.** The label is `not_reached`.

**Cost.** Not measured.

**Test.** `test_rungs_that_were_not_reached_count_apart`.
