# One pause made a night with a violation pass

State: partly fixed

**Found by** a tester of the clients (a model).

**How it showed.** A worker was paused for 8 s under a job with a `max_time` of 4 s that was expected to be `incomplete`. It ended so, with no state searched.

**Cause.** A job's time ran whenever it had members, and a night took every `max_time` for a property of the variant.

**Fix.** A moment counts only once every member has been heard after it. Silences, pauses of over half a second, waits for a disk or the store, and times in which all members wait do not count. A loss refunds the open level, and the way back to it is free. Since a fault can still cost some time, a night takes a `max_time` after a recovery, or with no states, for undecided.

A tester of the commands (a model) then passed such a night in three more ways: with other jobs on the worker, with many pauses of 0.4 s, and with one pause of a local `check`.
So each member now reports the share of the last half second in which it had work and something else had the core, and that share is not charged. `check` leaves out the time by which its alarm's thread wakes late.
The other choice was that `max_time` never counts as an expected `incomplete`. That would have failed nights that follow the manual.

**Cost.** Under faults, or beside other jobs, a job runs for longer than its `max_time` by the clock. A new scheduler forgets up to 5 s, or a 32nd of the limit.

**Test.** The tests of `Deadlines` on silences, pauses, waits and losses, and `Night.ALimitOnTimeThatAFaultMayHaveUsedUpIsNotAsExpected`. Also `OneWorker.TellsHowLongOtherJobsAndProgramsHadTheCore` and `test_pauses_are_not_among_the_seconds_that_max_time_limits`.

A slower machine still gets less far in the same time, as the manual says. So does a `check` that shares its cores, and a search in a child process, such as that for starvation.

**Left.** A tester of the last fix (a model) passed a night with a violation in two more ways. One was such a `check`, beside four busy programs. The other paused two members in turn, for 0.4 s each: `granted_share` takes the greatest denied share, but members wait for each other, so their pauses add up.
