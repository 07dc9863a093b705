# A pause made a worker a straggler

State: fixed

- **Found by** a tester of cells (a model). A worker was stopped for 12 s, and then told to leave.
- **Cause.** The pause counted as time spent on its last states, and on its core.
- **Fix.** One slice that takes far longer than it may is left out of both measures. Only a second in a row counts.
- **Cost.** None.
- **Test.** `Pauses.OneInALastStepMakesNoMemberSlow`.
