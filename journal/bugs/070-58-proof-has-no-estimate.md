# A proof by cells had no estimate

State: fixed

- **Found by** a tester of the limits (a model). `expected_states` was null from start to end.
- **Cause.** The leader never set it.
- **Fix.** It gives a range from the values that have passed an audit, once there are four and the latest has at most 1.5 times their mean.
- **Cost.** A ring that is still filling has no range. How often the range holds has not been measured.
- **Test.** `CellLaps.ASteadyProofSaysHowManyStatesItExpectsAndThatItIsLong`.
