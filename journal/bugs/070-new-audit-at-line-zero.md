# A long proof stood still when its leaver's successor died

State: fixed

- **Found by** a tester who recorded requests (a model). A worker was drained, the one named in its place died before it had answered, and the job stood still until the scheduler evicted the first.
- **Cause.** While all that had started were leaving, no range was dealt, and the group fell quiet. The leader then called an audit at line 0, which also stands for no audit, and waited for it for ever.
- **Fix.** It calls no audit that must pass while it has ranges to deal.
- **Cost.** None.
- **Test.** `CellRanges.ALeaverLeadsOnIfItsSuccessorIsLostBeforeItHasAnswered`.
