# One pause made a night with a violation pass

State: fixed

**Found by** a tester of the clients (a model).

**How it showed.** A worker was paused for 8 s under a job with a `max_time` of 4 s that was expected to be `incomplete`. It ended so, with no state searched.

**Cause.** A job's time ran whenever it had members, and a night took every `max_time` for a property of the variant.

**What failed.** Three fixes kept the clock, and took off what they noticed: silences and long pauses, then the share in which others had a member's core, then the lateness of the alarm in `check`.
Testers (models) passed a night after each. The last ways were a `check` beside four busy programs, and two members that were paused in turn for 0.4 s. Members wait for each other, so their pauses add up.

**Fix.** The clock is gone. A job is charged the processor time of its slices of search, of the making of its result, and of its child processes. A group or a set of threads is charged its members' mean. Spinning and idle polls do not count.
All that detected stalls for this purpose is deleted. A loss still refunds the open level, and the way back to it is free. Since a fault can cost some more work, a night takes a `max_time` after a recovery, or with no states, for undecided.

A tester of this fix (a model) passed a night by stopping two of three workers, since the mean was over those that were left. So it is over the group that the job would have if none were away: its stated `workers`, or else its group scaled up to the whole fleet.
Charging against all the workers that it could use would let a hopeless job in a busy night run for many times its limit.

Three other choices were dropped:
- The sum over the members does not depend on their number, but would end a job on 100 workers after a hundredth of its time.
- The busiest member of each second is charged more if pauses make members run in turn.
- If `max_time` never counted as an expected `incomplete`, nights that follow the manual would fail.

**Cost.** A job runs for longer than its `max_time` by the clock, by as much as its members wait for each other, the network or a disk. The pauses in turn made a search of 4 s take 38 s, within a limit of 12 s.
The counting in `check` runs only under a `max_time`; its cost was not measured. A new scheduler forgets up to 5 s, or a 32nd of the limit.

**Test.** `test_a_search_has_the_processor_for_all_of_its_time`, the tests of `Deadlines`, `OneWorker.AJobSpendsNoTimeWhileOtherJobsOrProgramsHaveTheCoreOrTheMemory` and `Night.ALimitOnTimeThatAFaultMayHaveUsedUpIsNotAsExpected`.

**Left.** Slower cores still get less far in the same time, as the manual says, and so does a job without `workers` that a busy fleet gives fewer. So does a virtual machine whose kernel is not told of the time that its host takes.

The last tester also killed a child process once, whose lost time stayed charged. It is now given back, which `test_the_time_of_a_killed_child_is_given_back` shows.

**A later tester** (a model) found that retired workers, which are drained and gone, counted as idle members for good, and so multiplied every limit. They no longer count (`Deadlines.WorkersThatHaveRetiredDoNot`).

**Two more finds** (by testers, both models) pulled in opposite ways. A night with `workers: 3` passed over its violation if only one worker had ever registered. And five drained workers that still ran took a limit of 2 s to 12.
Less search can only pass a job that expects `incomplete`, so the store now marks those. Such a job is charged over all the `workers` that it states, and drained workers that still run count for it, since a drain may come in the night. For any other job neither counts.
Charging every job over its stated workers was dropped, since `--workers 100` on a small cluster would then multiply its limit. Calling such a night undecided was dropped too, since it loses a violation that more time finds.
The cost is that a marked job runs for longer in a fleet that is smaller than it states: 12 workers and 1 s took 8 s on two.
The tests are `test_a_job_that_passes_at_its_limit_has_the_time_of_the_workers_that_it_states` and `Deadlines.NorDoThoseThatAreDrainedAndStillRun`.

**The last fix** replaced the mechanism. After five repairs, slower cores and a busy fleet could still pass a night, and no count of time can help that: the same seconds are another search on another machine.
So a job that `max_time` ends is now always undecided, which is the choice that was dropped above. A night that expects `incomplete` must end that job by `max_states`, which is the same search everywhere.
The mark on such jobs is deleted, with its two tests. `test_a_night_passes_on_a_limit_of_states_and_not_on_one_of_time` and `Night.ALimitOnTimeIsNeverAsExpected` fail without the fix.
