# A ring of reads that never lapped had no caveat

State: partly fixed

Found by a tester who modelled protocols from the field (a model). It freed a slot before reading it, and was `safe` with fewer messages than slots.

**Cause.** Only arrays that a verb writes were watched.

**Fix.** So is each array that only threads fill, and that a `read` or `write_from` takes words from. A word is reused if a store changes one of its fields to a value other than the initial one, a verb is then posted to take the word, and a store changes that field so again. Clearing a slot does not count.

The first fix counted any two such stores to a word. A tester of it (a model) filled a slot field by field.

**Test.** `tests/cli/test_empty_passes.py`.

**Left.** A tester of the last fix (a model) marked a slot as free with a value other than its first, which counts as reuse. `test_a_slot_that_is_marked_as_free_is_not_reused` is expected to fail.
