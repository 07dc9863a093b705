# The scheduler could not see that a wide proof was behind

State: fixed

- **Found by** a tester of cells (a model). A worker came back with a checkpoint of 145 s, and stood idle.
- **Cause.** "Behind" went by levels, and a proof of one message stays at level 0.
- **Fix.** For cells it goes by states. See [the decision](../headway.md).
- **Cost.** Its note is saved eight times for each doubling of its states.
- **Test.** `Headway.AWorkerThatComesBackIsAskedForItsCheckpointEvenByTheNextScheduler`.
