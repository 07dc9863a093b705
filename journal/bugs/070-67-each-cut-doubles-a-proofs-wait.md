# Each cut doubled a proof's wait

State: fixed

- **Found by** a tester of the limits (a model). The sixth member that was cut off cost 44 s.
- **Cause.** Patience, like charges and deaths, was reset only by a new level.
- **Fix.** A 64th more states than ever counts as getting on. See [the decision](../headway.md).
- **Cost.** None.
- **Test.** `Headway.NewStatesAcquitItOfEarlierFailures`, which goes by the same reset.
