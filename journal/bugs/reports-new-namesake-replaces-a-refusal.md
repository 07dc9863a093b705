# A namesake replaced the record of a variant that the cluster had refused
State: fixed

Found by a tester of the commands and the tools (a model). It was a gap in [the fix for namesakes](reports-new-namesake-manifest.md).

**How it showed.** A variant compiled on the client, and the cluster refused it as too wide. Another unnamed manifest of the same file name then replaced that record, and `report` passed.

**Cause.** The record was made without the tags `path` and `origin`, and a job with neither counts as the manifest's own.

**Fix.** The record keeps them.

**Cost.** A second checkout with the very same refused variant is asked for a `name` too. Its run would have ended with status 2 anyway.

**Test.** `test_a_namesake_replaces_no_record_of_a_variant_that_the_cluster_refused`, which fails on the build before.
