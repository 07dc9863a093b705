# A discarded write "was not yet visible"

State: fixed

Found by a tester of resets (a model). The sentence led its reader to add a flush, which cannot help.

**Cause.** The request's story did not note the discard.

**Fix.** It does. The opening says that a packet was discarded as a duplicate, and the list of lost requests has it.

**Test.** `Sentences.DoNotTakeADiscardedWriteForALateOne`.
