# The count stayed low after a loss, and the outlook fell to message 0

State: fixed

- **Found by** testers of the limits and of requests (models).
- **Cause.** States that a lost member had given away were in nobody's count. The mean progress was divided by states that had been restored or owed, and a new leader has none at first.
- **Fix.** Their takers count them. The mean has its own count of states, and the scheduler keeps the last outlook until the leader has one.
- **Cost.** None.
- **Test.** `CellFaults.TheCountComesBackAfterALoss`, `Headway.TheOutlookStandsUntilANewLeaderHasOneOfItsOwn`.
