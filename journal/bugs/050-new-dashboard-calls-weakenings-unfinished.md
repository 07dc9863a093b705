# The dashboard called every weakening of a ladder unfinished

State: fixed

Found by a tester of the commands and the operator's tools (a model). All 25 had ended as violations.

**Cause.** Only the command read their outcomes. Since the fix of [86](050-86-ladder-drops-lower-rungs.md), the page printed what the API's report said without them.

**Fix.** That report reads them for ladders, and says nothing of other rows' weakenings.

**Cost.** One more job to read for each. Not measured.

**Test.** `test_the_apis_report_has_the_outcomes_of_its_weakenings`.
