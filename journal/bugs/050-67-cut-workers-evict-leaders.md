# Two workers that were cut off got each healthy leader evicted

State: fixed

**Found by** a tester of the fleet (a model).

**How it showed.** A job on 16 workers stood still for minutes.

**Cause.** While a group forms only the leader speaks, so it is at one end of every broken link, and the member with most broken links went.

**Fix.** The leader's suspects show where the cut runs. Members go from its smaller side, and if that has the leader, the next comes from the other.

**Cost.** None.

**Test.** `Blame.ALeaderThatReachesMostOfAFormingGroupIsNotTheOneToGo`.

**Not taken.** Carrying accusations from leader to leader would still evict two healthy leaders for every three cut workers.
