# A ring of reads that never lapped had no caveat

State: fixed

Found by a tester who modelled protocols from the field (a model). It freed a slot before reading it, and was `safe` with fewer messages than slots.

**Cause.** Only arrays that a verb writes were watched.

**Fix.** So is each array that only threads fill, and that a `read` or `write_from` takes words from. A word is reused if two stores change it to values other than its initial one, so clearing a slot does not count.

**Test.** `tests/cli/test_empty_passes.py`.
