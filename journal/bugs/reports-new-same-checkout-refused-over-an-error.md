# A second checkout was refused as a namesake if a variant did not compile

State: fixed

Found by a tester of the job store (a model). It came with the check for namesakes.

**Cause.** The key of such a variant's record covers the error's text, which held the checkout's path. So the same bytes in another folder looked like another variant.

**Fix.** The saved error names files as seen from the manifest's folder, so the second checkout keeps the job. What `nightly` prints as it loads them still has the whole path. The cost was not measured.

**Not taken.** Letting any error replace a namesake's error: once mended, it would have hidden that one.

**Test.** `test_a_second_checkout_keeps_the_jobs_of_variants_that_do_not_compile` in `tests/cluster/test_nights.py`, which fails on the program from before.
