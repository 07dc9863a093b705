# A ring of reads that never lapped had no caveat

State: partly fixed; the rest: open

Found by a tester who modelled protocols from the field (a model). It freed a slot before reading it, and was `safe` with fewer messages than slots.

**Cause.** Only arrays that a verb writes were watched.

**Fix.** So is each array that only threads fill, and that a `read` or `write_from` takes words from. A word is reused if one of its fields is filled and taken twice. To fill is to store a new value other than the initial one.
A `write_from` takes a word when it is posted. A `read` may only be polling, so it takes the word once a thread has loaded its result and then delivered or made progress.

The first fix counted any two such stores to a word. A tester of it (a model) filled a slot field by field.
The second counted a store behind a post. A tester of it (a model) marked a slot as free with a value other than its first.

**Cost.** Not measured. The 23 examples, benchmarks and field bugs that have such a verb name the same arrays as before.
A reader that delivers once for a whole run of laps now gets the caveat though it has reused its slots, as a tester (a model) showed. That errs on the safe side.

**Test.** `tests/cli/test_empty_passes.py`, of which [one line changed](../changed-tests/slot-that-nobody-takes-again.md).

**Left.** A reader that loads such a mark while it scans the slots, and then delivers from another, is taken to have used the mark. Only following each value to its `deliver` could tell.
`test_a_slot_whose_mark_a_reader_scans_is_not_reused` is expected to fail.
