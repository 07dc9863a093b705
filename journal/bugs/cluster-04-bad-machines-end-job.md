# Three bad machines, or the only one, ended a healthy job

State: partly fixed

Found by a reading of the journal (a model). Killed children and a disk that kept damaging states were charged to the job, and a
worker that could have done better was awaited for only ten minutes.

**Cause.** Every failure that passed the worker's own small test counted as evidence against the job.

**Fix.** A failure that no job can cause is the machine's: a child that is killed, cannot start or gets no processor time, and
damaged overflow. It is never charged. The job keeps off that machine for a while, and waits for up to 24 hours if the others will
not do. Absent workers are awaited as long. What is left is bad RAM that makes a job crash or fail its own checks three times, on
three machines or on all that there are. That cannot be told from a bug in ringcheck, and a job with such a bug must end, so it
still ends as `incomplete`, and its reason names both causes.

**Cost.** A job that makes the kernel kill its children on every worker, because `--memory` is set too high, now takes a day to
end.

**Test.** `Blame.MachinesThatKillChildrenMakeAJobWaitForADay` and `SmallWorker.ADiskThatKeepsDamagingStatesIsItsMachinesFault`.

No test is expected to fail for what is left, since it would have to demand that a job with such a bug never ends.
