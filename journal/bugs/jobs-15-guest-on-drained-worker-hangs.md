# A job that was a guest on a drained worker never ended when it ran out of room

State: fixed

Found by a tester of the workers and the scheduler (a model). It stayed `running` and held both workers.

**Cause.** The rule for a shortage waited for the guest to leave, and the rule for a drain kept it until the rest had room.

**Fix.** A guest on a draining worker counts as a member for a shortage. The second try is on the same workers, so the job has
been tried with all the room, and ends.

**Cost.** None.

**Test.** `Unequal.AJobThatLeftItsTrialOnADrainedWorkerEndsWhenItIsTooLarge`, on a modelled clock.
