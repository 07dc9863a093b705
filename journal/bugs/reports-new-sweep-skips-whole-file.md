# A sweep skipped all of one file
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** A `require` excluded every variant of `new/ring.ring`, and the request passed because `old/ring.ring` had
a job.

**Cause.** Files were told apart by their bare names.

**Fix.** They are told apart by `file`.

**Cost.** None.

**Test.** `test_a_sweep_tells_files_apart_by_their_folders` in tests/cluster/test_nights.py.
