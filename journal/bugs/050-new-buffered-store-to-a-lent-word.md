# `ownership` misses a store that reaches memory during a loan

State: open

Found by a tester who read the rules (a model). Under `arm`, one thread fills a source and hands it over with no fence, another posts it, and that is `safe`.

**Cause.** A store is checked only as it enters its buffer. An adapter reads memory, so a later commit can make a retransmission differ from the first packet, which is what `ownership` is to rule out.

**A fix was tried, but is not yet merged.** A post would be a violation if another thread's buffer holds a store to a word that it lends. Its cost was not measured. A check at the commit finds the same variants, but commits would then conflict with posts and polls, and pulled steps rest on their not doing so.

**Test.** `test_a_store_that_reaches_a_lent_word_breaks_ownership`, in `tests/known_issues/test_fabric_gaps.py`, is expected to fail.
