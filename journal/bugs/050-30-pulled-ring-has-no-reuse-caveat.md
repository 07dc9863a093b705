# A ring of reads that never lapped had no caveat

State: partly fixed

Found by a tester who modelled protocols from the field (a model). It freed a slot before reading it, and was `safe` with fewer messages than slots.

**Cause.** Only arrays that a verb writes were watched.

**Fix.** So is each array that only threads fill, and that a `read` or `write_from` takes words from. A word is reused if two stores change it to values other than its initial one, so clearing a slot does not count.

**Left.** A tester of the fix (a model) found that a slot that is filled field by field counts as reused. A test in `tests/known_issues/test_caveats.py` is expected to fail.

**Test.** `tests/cli/test_empty_passes.py`.
