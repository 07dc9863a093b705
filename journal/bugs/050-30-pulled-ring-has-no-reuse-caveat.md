# A ring of reads that never lapped had no caveat

State: fixed

Found by a tester who modelled protocols from the field (a model). It freed a slot before reading it, and was `safe` with fewer messages than slots.

**Cause.** Only arrays that a verb writes were watched.

**Fix.** So is each array that only threads fill, and that a `read` or `write_from` takes words from. A word is reused if one of its fields is filled and taken twice. To fill is to store a new value other than the initial one.
A `write_from` takes a word when it is posted. A `read` may only be polling, so it takes the word once a thread has loaded its result and then delivered or made progress.

The first fix counted any two such stores to a word. A tester of it (a model) filled a slot field by field.
The second counted a store behind a post. A tester of it (a model) marked a slot as free with a value other than its first.

**Cost.** Not measured. The 23 examples, benchmarks and field bugs that have such a verb name the same arrays as before.
A reader that delivers once for a whole run of laps now gets the caveat though it has reused its slots, as a tester (a model) showed. That errs on the safe side.

**Test.** `tests/cli/test_empty_passes.py`, of which [one line changed](../changed-tests/slot-that-nobody-takes-again.md).

**The rest.** A reader that loaded such a mark while it scanned the slots, and then delivered from another, was taken to have used the mark. Now the readers must also have delivered, or made progress, more often than they have taken slots.
A slot is a row of the array, or what one `read` takes, unless that is the whole array. We did not follow each value to its `deliver`, since a step hides its assignments.

Slots of several words in a flat array, which are read word by word or all at once, need as many laps as they have words before the caveat goes. That errs on the safe side. The other way, the count is no help to a scanning reader that delivers several messages from one slot.
The 16 examples and benchmarks with a `read` give the same caveats as before, also with 2 and 3 messages in 2 slots. The test is `test_a_slot_whose_mark_a_reader_scans_is_not_reused`.

**Marks.** A first fix (45f26461) learned from a run which values were constant marks. It missed a mark that varies, such as the next lap's sequence number. Now both fills of a word must be by one statement, which needs no learning.
That showed that a `read` took only what was filled before its post, which the marks had hidden; it now also takes what it has sampled. Two producers with code of their own need a lap each, which errs on the safe side.
The test is `test_a_scanned_mark_is_no_reuse_though_a_slot_holds_two_messages`.
