# A chosen file replaced the wrong text
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** `b/v.ring` took the place of `a/v.ring` in silence, but a mended `lib/base.ring` became a job of its own.

**Cause.** A file replaced a card only if the whole names were equal, and a browser gives no folder.

**Fix.** Names are compared without folders. A file replaces only a text that has been submitted, and only if there is one
such. Otherwise it is added. The form says which it did. An import with a comment before its path is now seen.

**Cost.** Choosing a file twice before submitting it takes a click on Remove.

**Test.** `test_a_chosen_file_replaces_no_variant_that_is_yet_to_be_submitted` and
`test_a_chosen_file_replaces_the_import_that_it_mends` in tests/cluster/test_dashboard_truth.py.
