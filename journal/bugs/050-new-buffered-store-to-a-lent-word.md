# `ownership` missed a store that reached memory during a loan

State: fixed

Found by a tester who read the rules (a model). Under `arm`, one thread filled a source and handed it over with no fence, another posted it, and that was `safe`.

**Cause.** A store was checked only as it entered its buffer. An adapter reads memory, so a later commit can make a retransmission differ from the first packet, which is what `ownership` is to rule out.

**Fix.** A post is a violation if another thread's buffer holds a store to a word that it lends. Its own thread's stores come before it.

**Options.** A check at the commit finds the same variants, since nothing keeps that store from coming next. But commits would then conflict with posts and polls, and pulled steps rest on their not doing so.

**Cost.** Not measured. Such a variant needs a `store_fence` before the hand-over.

**Test.** `tests/litmus/post-lends-a-buffered-word.ring`.

**A second fix.** Random variant 5026554 then failed the comparison of pulled steps. A post pulled no commit of another thread, so from one state pulled steps reached only this violation, where small steps could also commit first and come to a hang.
No verdict was wrong, since that hang is deeper than the violation. But the argument for pulled steps needs every state, so each event is now a step before such a post, as before a `post_recv` that overflows its pool.
That costs nothing where no post fails. We also built it for a post that first waits for room, and took that out, since no variant that we wrote needed it.
`APostThatLendsABufferedWordHidesNoHang` in `tests/differential/pulled_rules_test.cc` fails without the fix. Its first form did not, since the hang was in the thread that posts.
