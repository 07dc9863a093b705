# A proof got its whole `max_time` back

State: fixed

- **Found by** a tester who recorded requests (a model). One that was set aside ended with 2.7 times the states of its limit.
- **Cause.** Each loss, and each moment with no group, refunded all time since the last new level. Cells have none.
- **Fix.** A proof by cells gets no refund. Its time is free only while it has fewer states than it has had. See [the decision](../headway.md).
- **Cost.** None.
- **Test.** `Headway.ALossGivesBackOnlyTheTimeOfTheStatesThatItTakes`.
