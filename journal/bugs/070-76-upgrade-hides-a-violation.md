# An upgrade hid a shown violation from the report

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A job had an early trace when the cluster was upgraded, and the new release refused its text. The report said "not submitted", with status 2.

**Cause.** The report looked at `error` before the verdict.

**Fix.** `has_only_an_error()` is false for a violation, and the report, `nightly` and sign-off all ask it. That holds for stored results too. The row says that the text no longer compiles.

**Cost.** None.

**Test.** `Night.AViolationStandsThoughItsTextNoLongerCompiles`.
