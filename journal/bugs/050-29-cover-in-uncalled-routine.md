# A cover in a routine that nothing calls was not required

State: partly fixed; the rest: open

Found by a tester who modelled protocols from the field (a model). A lost call took the only assertion with it, and "every statement" was covered.

**Cause.** Points were made as calls were inlined.

**Fix.** Each routine of the main file that was never inlined gets points that nothing reaches. So does each one of an import that declares a thread, since a tester of the first fix (a model) lost a call there. That tester also found that a call in an empty range counted as none, which is mended.

An import with no thread is a library. Its uncalled routines are there for other variants, and nothing tells a lost call from those.

**Cost.** Not measured.

**Test.** `tests/cli/test_empty_passes.py`.

**Left.** So a lost call into a library still passes with no caveat. It has the same text as a variant that needs no such call, so a fix would fail those. `test_a_lost_call_into_a_library_leaves_its_cover_required` shows it, and is expected to fail.
