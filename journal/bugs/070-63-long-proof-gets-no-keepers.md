# A long proof got no keepers

State: fixed

- **Found by** a tester of cells (a model). On a busy fleet it ran on one worker, whose death began it again.
- **Cause.** Cells never set `is_long`.
- **Fix.** They do, by the rule of levels.
- **Cost.** A proof of over a minute or two needs three workers, so a busy fleet admits fewer at once.
- **Test.** `CellLaps.ASteadyProofSaysHowManyStatesItExpectsAndThatItIsLong`.
