# "Does not fit" for jobs that would fit

State: partly fixed

Found by a reading of the journal (a model). In the simulator, 9 of 4,999 nights ended so with 1.5 to 2.5 times a job's peak. The
simulator was then given 2.5 to 4 times.

**Cause.** Three were found. A try beside other jobs counted as evidence. A group that was over 65% full got no tries to even out
its members. And a group that had grown kept the few partitions of its start, which cannot be split, so one member filled up while
others had none.

**Fix.** A try beside other jobs does not count. In its last try a group evens out up to 92%, and starts again with more
partitions if it has under four a member, or if only its walk does not fit. The simulator has 1.5 to 2.5 times again, with its
floor of 24 KB a worker. One night in 9,998 still fails (seed 3248 at the time of writing), on workers of 32 KB, where 96
partitions' empty tables probably take the room. The judge does not excuse it. Nor does it excuse a found violation without its
trace any more. That
is still seen in about one night in 10,000, all on cramped fleets: a job at the very edge of its room found the violation, lost its
states to a fault, and did not fit a second time. Its reason then names the violation.

**Cost.** A job that is too large may be searched once more before it ends.

**Test.** `LastTry.AGroupThatHasOutgrownItsPartitionsStartsAgainWithMore`, and the simulator's nights.

No test is expected to fail. Any change to the sources gives a seed another night, so a seed that fails today would soon pass with no fix.
`simulate_nights 1 20000 --keep-going` finds the current ones. A later run of 12,000 nights had one of each kind, with seeds 3248 and 1406.
