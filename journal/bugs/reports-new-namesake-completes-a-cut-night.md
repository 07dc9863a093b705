# A namesake's run made a night that was cut short pass

State: fixed

Found by a tester of the job store (a model). One manifest's `nightly` lost the network before it had sent its violation. Another manifest, unnamed and of the same file name, then ran as the same user, and `report NAME` exited with 0.

**Cause.** Any later run of that user and name settles a job's `to_follow`. The check for namesakes looked only at jobs that would be replaced.

**Fix.** An unnamed manifest is refused while a namesake's run is cut short, unless it would end with the same keys (`ends_with`). So a second checkout can still resume the night.
One that was edited meanwhile must state its name, as it must to replace a job that has not passed. The cost was not measured; only a night that is cut short takes the extra pass.

**Test.** `test_a_namesake_ends_a_night_that_was_cut_short_only_with_its_very_jobs` in `tests/cluster/test_nights.py`, which fails on the program from before.
