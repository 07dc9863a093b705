# `nightly --require-covers` did nothing unless it waited

State: fixed

Found by a tester of the commands and the operator's tools (a model). The morning's `report` passed.

**Cause.** The flag reached only the report of that command.

**Fix.** It sets the tag that the manifest would.

**Cost.** Not measured.

**Test.** `test_covers_that_nightly_requires_are_required_by_the_report`.
