# A result told of a queue that was never full, and a refuted guess

State: fixed

- **Found by** a tester with protocols from the field (a model).
- **How it showed.** "Never saw a full send queue" of one that each run fills, and "a proof needs 1,100 states" after 400,000.
- **Cause.** Only a step that lacks room leaves a mark, which under `when_full = overflow` none does. The guess was never compared with the search.
- **Fix.** The phrase is now "a lack of room in the send queue", and only where a step can feel that. A guess that the search has passed is dropped.
- **Cost.** None.
- **Test.** `NeverSeen.HasNoFullQueueThatNoStepCouldFeel`, `Survey.AGuessThatTheSearchHasPassedIsNotTold`.
