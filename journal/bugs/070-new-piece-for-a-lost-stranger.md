# A proof stood still after a change of leader

State: fixed

- **Found by** longer runs of the seeded storms: one of 2,000 never ended.
- **Cause.** A member that had been paused took an order to copy a piece, and then a takeover, in one go. It had sent nothing yet, so its stock did not name the receiver, which was lost. Nobody fenced that off, and the piece was on its way for ever. This is inferred from the orders of that run, which the fix ends.
- **Fix.** The receiver counts as involved from the order on.
- **Cost.** None.
- **Test.** Seed 472 of `Chaos.NoMixOfFaultsChangesTheAnswerOrFailsACheck`.
