# "Edit and submit again" gave an empty file
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** For a variant that did not compile, the job's source was one empty file named `unread`.

**Cause.** `nightly` saves that in place of the text, and the page took it for the text.

**Fix.** The page says that the text was not kept, and has no button. Saving the text was rejected: a broken import can name
any file of the runner, which would then be published.

**Cost.** None.

**Test.** `test_a_text_that_was_not_kept_cannot_be_edited` in tests/cluster/test_dashboard_truth.py.
