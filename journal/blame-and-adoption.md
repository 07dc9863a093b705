# Telling a bad job from a bad network

A job that crashes every worker it touches must end, and a partition must never end a job. From the scheduler, both look like
workers that stop answering. These choices were made by argument and then tested; none was measured against a rival.

**Counting every loss** would let a flapping network end a healthy job. On a small cluster it would not even work: a budget of a
dozen losses kills four workers before it runs out, and then nobody is left to count.

**A supervising parent process** would survive the crash, but operators and tests pause and kill the pid that they started, and
that would no longer be the one that searches.

So a worker that faults inside a job's code executes itself again under the same pid, and names the job in its next hello. That is
evidence which no partition can forge, so three of them end the job, and the fleet loses nobody. A SIGKILL leaves no such word.
For that there is a larger budget, which counts only links that closed, and refunds a loss if the same process returns.

## One path for failover, partition and power cut

A new scheduler could read each job's group from the store. But the stored group is stale just when it matters, and it would
cost a write before each change. Workers report what they run and hold instead, and a job with no group forms one on whoever has
its parts. The store keeps only the group's size, so that the scheduler knows when to stop waiting.

Each seat in a group has a new member id. Had it been the process's id, a worker that was taken out and put back with an empty
memory would look unchanged to a leader that missed the assignment in between.

The first version deleted the logs of a worker that came back after its job had restarted elsewhere, although they could save the
whole search. Such a worker now rejoins while the job is over a tenth of its levels behind.

## Measured

A 3-member job on a busy shared machine, 3e7 states in, once for each of two members:

| fault | new group formed | a new level closed, after searching the lost part again |
|---|---|---|
| SIGKILL | 1.6, 1.7 s | 4.5, 2.9 s |
| SIGSTOP | 6.5, 6.5 s | 8.3, 7.8 s |

With 990 worker processes on that machine, a job on all of them starved the coordinators of CPU until the scheduler changed
hands during the search. The job gave the exact count with no recovery.
