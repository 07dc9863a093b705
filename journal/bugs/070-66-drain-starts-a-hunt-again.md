# A drain began a hunt again

State: fixed

- **Found by** a tester who recorded requests (a model). Its 2,171 runs became 22.
- **Cause.** Its closed seeds were only in the members' memory.
- **Fix.** They are in the job's note, from which each member starts.
- **Cost.** None.
- **Test.** `RunsMember.AHuntKeepsItsSeedsWhenItMoves`, `Room.AHuntsNextGroupGetsItsLatestSeeds`.
