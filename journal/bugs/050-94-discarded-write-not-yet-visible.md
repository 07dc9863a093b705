# A discarded write "was not yet visible"

State: fixed

Found by a tester of resets (a model). The sentence led its reader to add a flush, which cannot help.

**Cause.** The request's story did not note the discard.

**Fix.** It does. The opening says that a packet was discarded as a duplicate, and the list of lost requests has it.

A tester of the fix (a model) found the same sentence on the same variant. Since strays count for the shortest trace, that one has no discard: an old acknowledgement completes a write that has not arrived. The opening now says so.

**Cost.** Not measured.

**Test.** `Sentences.DoNotTakeADiscardedWriteForALateOne`, and `test_a_write_that_took_an_old_acknowledgement_is_not_called_a_late_one`.
