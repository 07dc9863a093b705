# A stretch that outlasted an epoch could count states twice

State: fixed

Found by a tester (a model) who read [the recovery of stretches](../stretches-that-outlast-epochs.md). No release had it. A `safe` could have a wrong count and digest, and a healthy worker could fail a check of its own. No state was lost.

**Cause.** An epoch ended while a stretch's scout was midway through a batch. The next dealer granted that stretch with no seeds, since the one before was closed. The stretch then resumed the scout's batch as its own.
It filed successors from below its range, searched on from them, and its audit counted them as inside. If it had expanded a batch before, a check failed instead.

**Why no test met it.** The tests' lanes finish each batch in one call. A real model needs several once a batch takes over a millisecond.

**Fix.** Such a grant abandons the scout's batch.

**Tests.** `tests/stretch/leftovers_test.cc` ends up to 40 epochs in a random graph of 1,046 states, whose batches take three calls and whose steps can pass several stretches. Without the fix, 203 of 300 seeds counted from 1,051 to 1,875 states. With it, 2,000 seeds give the count, digest, transitions and coverage of the search by levels.
The planted bug `stretch-resumes-its-scout` undoes the fix.
A throwaway copy of that test added drains, suspensions, cuts, damaged disks and lost messages. Its 5,000 seeds found nothing more.
