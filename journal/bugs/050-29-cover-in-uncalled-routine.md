# A cover in a routine that nothing calls was not required

State: fixed

Found by a tester who modelled protocols from the field (a model). A lost call took the only assertion with it, and "every statement" was covered.

**Cause.** Points were made as calls were inlined.

**Fix.** Each routine of the main file that was never inlined gets points that nothing reaches. So does each one of an import that declares a thread, since a tester of the first fix (a model) lost a call there. That tester also found that a call in an empty range counted as none, which is mended.

An import with no thread is a library, whose uncalled routines are there for other variants.

**Cost.** Not measured.

**Test.** `tests/cli/test_empty_passes.py`.

**The rest.** So a lost call into a library passed with no caveat. Now a library's covers count, called or not, as one under a false constant always did. Its uncalled statements still do not.

**Cost.** A lost call has the same text as a variant that needs no such call. So that variant now gets the caveat, and fails under `--require-covers`. It must import the routine with the cover from a file of its own, or have the cover at the call.
No example or benchmark has an import. The test is `test_a_lost_call_counts_in_an_import`, which [replaces one](../changed-tests/covers-of-a-library.md).

A tester of this fix (a model) found that it held.
