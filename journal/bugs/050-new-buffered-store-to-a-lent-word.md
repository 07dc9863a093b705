# `ownership` missed a store that reached memory during a loan

State: fixed

Found by a tester who read the rules (a model). Under `arm`, one thread filled a source and handed it over with no fence, another posted it, and that was `safe`.

**Cause.** A store was checked only as it entered its buffer. An adapter reads memory, so a later commit can make a retransmission differ from the first packet, which is what `ownership` is to rule out.

**Fix.** A post is a violation if another thread's buffer holds a store to a word that it lends. Its own thread's stores come before it.

**Options.** A check at the commit finds the same variants, since nothing keeps that store from coming next. But commits would then conflict with posts and polls, and pulled steps rest on their not doing so.

**Cost.** Not measured. Such a variant needs a `store_fence` before the hand-over.

**Test.** `tests/litmus/post-lends-a-buffered-word.ring`.

**A lead.** Random variant 5026554 fails the comparison of pulled steps since this fix. A post pulls no commit of another thread, so from one state pulled steps reach only this violation, where small steps can also commit first and come to a hang.
Every search of that variant gives `ownership`, and a hang behind the post is deeper than the violation at it, so no wrong verdict is known. But the comparison demands that no failing step hides a hang. Either the post must pull those commits, or that demand needs this argument.
