# A short pause cost a job its search if the scheduler changed meanwhile

State: fixed

Found by a tester of the cluster (a model). A member and the scheduler were paused for the same 11 s, and the job went back to
level 0.

**Cause.** A new scheduler waited 4 s for a job's members, whatever was at stake.

**Fix.** While a registered worker has not been heard, a new scheduler waits for a large job as long as it would for a silent
member.

**Cost.** A large job whose member died as the scheduler changed goes on after 12.6 s or more, where it did after 4 s.

**Test.** `Faults.APauseCostsNoSearchEvenIfTheSchedulerChangesMeanwhile`.
