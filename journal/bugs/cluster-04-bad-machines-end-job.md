# Three bad machines, or the only one, ended a healthy job

State: fixed

Found by a reading of the journal (a model). Killed children and a disk that kept damaging states were charged to the job, and a
worker that could have done better was awaited for only ten minutes.

**Cause.** Every failure that passed the worker's own small test counted as evidence against the job.

**Fix.** A failure that no job can cause is the machine's: a child that is killed, cannot start or gets no processor time, and
damaged overflow. It is never charged. The job keeps off that machine for a while, and waits for up to 24 hours if the others will
not do. Absent workers are awaited as long.

Bad RAM makes a job crash or fail its own checks, as a bug in ringcheck would. Three such machines ended a job in any fleet, and in a busy one they are the likeliest to be free.
A job must now fail on over half of the workers in service, or on eight. If it gets on elsewhere first, the machines are charged instead.

**What was left,** until [K11](050-k11-failures-end-a-job-early.md) showed this argument wrong. Eight bad machines, or a majority, still end a job as `incomplete`. So do three, if it has run out of room. No rule avoids that everywhere: for the scheduler, a job that has failed on k machines looks
the same whether they are bad or it has a bug, and a job with a bug must end. Only the number is a choice. With no bound, one such job would crash all 1,000 workers in turn.

**Cost.** A job that makes the kernel kill its children on every worker, because `--memory` is set too high, now takes a day to
end. One that meets a bug in ringcheck is tried up to eight times, where it was three.

**Test.** Those of K11, `Blame.MachinesThatKillChildrenMakeAJobWaitForADay` and `SmallWorker.ADiskThatKeepsDamagingStatesIsItsMachinesFault`.
