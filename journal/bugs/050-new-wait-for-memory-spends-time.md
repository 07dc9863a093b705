# A wait for another job's memory used up `max_time`

State: partly fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A job that takes 10 s ended at its limit of 25 s with no state searched, in two runs of five. Its compiler had been stopped for lack of memory.

**Cause.** Such a wait is not idleness, so it was charged.

**Fix.** While a job yields memory to others, its member reports the time as [denied](050-81-pause-makes-a-night-pass.md).

**Cost.** Such a job runs for longer by the clock.

**Test.** None yet.

**Left.** A child that waits for memory after its worker has stopped yielding is still charged. With no state searched, the night is undecided.
