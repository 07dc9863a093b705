# A hunt begins again when it is moved or set aside

State: fixed

**Found by** the fault campaign, in its calm minute, once hunts were in its load. It breaks `calm_costs_no_search`. It is not in 0.6.0.

**How it shows.** With no fault, a job on a busy fleet says that its random runs are searched again. A hunt of 20 s went back from its 17th seed and from its 55th within a minute, and took 225 s. The answer is the same.

**Cause.** Only a hunt's members know which seeds are closed. It has no checkpoint, and `RunsMember` releases a leaver at once, which then sends nothing. So the work is lost if no member stays: when a guest gets a worker of its own, or the job is set aside.

**Fix.** The closed seeds are one small `Tally`. The leader reports it as `MemberStatus::walk`, and the scheduler hands the latest to each new group. It is saved only with the job's next note, so a new scheduler may have an older one.

**Tests.** `AHuntKeepsItsSeedsWhenItMoves` in `tests/hunt/group_test.cc`, and `AHuntsNextGroupGetsItsLatestSeeds` in `tests/scheduler/failures_test.cc`.
