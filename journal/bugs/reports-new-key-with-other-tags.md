# A key that was sent again with other tags gave the old job
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** The same key with other `tags`, another `file` or an `error` got the first job and status 200. A changed `expect` was so dropped without a word.

**Cause.** Only what decides the search was compared.

**Fix.** Those are compared too, and give 409. The tags `to_follow` and `repeats` are left out, since two runs of `nightly` can send one job with other values. Of an `error`,
only its presence counts, and only for jobs that this release accepted. I first compared the whole of `file`. That would have refused a retry from another folder, or through the API
after the command, which the fault campaign does, so its folders are left out.

**Cost.** None.

**Test.** `test_a_key_belongs_to_one_content_and_one_user` in tests/cluster/test_api.py, which was seen to fail without the fix.
