# A job that had fitted ended as too large, without its trace

State: fixed

**Found by** the simulator, in seed 3693.

**How it showed.** A job just fitted on all ten workers, and found its violation. A worker crashed during the walk back. The job ran out of room on nine, and began its second try there, with nine partitions.
The tenth came back and joined. The job ran out again, and ended as "does not fit" on ten workers, with no trace.

**Cause.** A group is too small only if the job runs out on it twice, the second time formed afresh. The scheduler remembered that there had been a second try, but not on which group.

**Fix.** It remembers that group's room. A group with more gets a second try of its own.

**Cost.** One more try for each time that the group of a job which is too large grows. Not measured.

**Test.** `Blame.AGroupThatGrowsDuringItsSecondTryForRoomGetsAnother`, and the seed in `Simulator.NightsThatOnceFailedKeepEveryPromise`. Both were seen to fail without the fix.
