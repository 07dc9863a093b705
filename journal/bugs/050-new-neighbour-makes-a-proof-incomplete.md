# Another user's jobs made a proof too large

State: partly fixed; the rest: open

**Found by** a tester of jobs (a model).

**How it showed.** Two visits of jobs with costly compiles turned a `safe` into "It does not fit".

**Cause.** Each made the proof go on by levels, which ran out of room after the visitors had gone. The scheduler looked back only 10 s for neighbours, so both tries counted.

**Fix.** A try that had neighbours at any time among its stretches does not count, and the next takes no guests.

**Cost.** A proof that really is too large may get one more try.

**Test.** `Crowding.AProofThatHadNeighboursAmongItsStretchesIsNotFoundTooLarge`.

**Left.** The first such visit still costs the proof its work so far.
