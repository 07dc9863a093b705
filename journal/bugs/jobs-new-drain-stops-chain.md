# A drain stopped a job between two of its searches

State: fixed

**Found by** a tester of the scheduler's fixes (a model). For independent parts it was new in this release.

**How it showed.** A job of two parts ran on the only worker. `drain --wait` returned when the first part ended, and the job was `queued` for as long as the drain lasted.
With only a smaller worker in service, it ran out of room there and waited. Jobs with raised bounds or a length of `any` went the same way.

**Cause.** `State::begin_stage` made each search a new trial, which takes only workers in service. It also forgot the job's size, and which machines had died under it or failed it.

**Fix.** The next search begins on the draining workers that the last one had, unless the workers in service could take over. That is judged by the job's largest search so far, which its note keeps.
What is known of machines now outlasts a search.

**Cost.** A drain can take as long as the whole chain, as it does for one search that the others cannot hold. Not measured.

**Test.** `Chains.AJobStaysOnADrainingWorkerUntilOthersCanHoldItsLargestSearch` and `Chains.TheNextSearchKeepsOffAMachineThatFailedTheLast`. Both were seen to fail without the fix.
