# A job that was a guest on a drained worker never ended when it ran out of room

State: fixed

Found by a tester of the workers and the scheduler (a model). It stayed `running` and held both workers.

**Cause.** The rule for a shortage waited for the guest to leave, and the rule for a drain kept it until the rest had room.

**Fix.** A guest on a draining worker counts as a member for a shortage. The second try is on the same workers, so the job has
been tried with all the room, and ends.

In the script the job then left the drained worker in time, outgrew the new one, and waited a day for the drain to be undone. A
drained worker is therefore not awaited once a new one as large has been registered: the drain has then cost no job any room.

**Cost.** None.

**Test.** `Unequal.AJobThatLeftItsTrialOnADrainedWorkerEndsWhenItIsTooLarge`, on a modelled clock.
