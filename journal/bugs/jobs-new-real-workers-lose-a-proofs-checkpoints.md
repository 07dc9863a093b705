# Real workers never found a proof's checkpoints again, and never deleted them

State: fixed

Found by a tester (a model), in the first campaign that had proofs by stretches. `nothing_is_left_behind` failed on five workers of six.

A worker's folder may be somebody's, so it lists only names that it knows, and `exits-N` was not among them. The simulated disks list every name.
So a proof that was set aside, or whose workers all restarted, began again. One of 6 million states did so about ten times, and took 217 s.

The name is now known. Its number is padded, since a user may well have a file `exits-3`.

**Tests.** `RealFolder.FindsAProofsCheckpointAgainAndDeletesItWithItsJob`, and every campaign.
With the fix, the same campaign (`--kinds '^fleet:' --faults 18`) kept every promise, over 231 jobs. Eight went by stretches, and four of those recovered from a fault.
