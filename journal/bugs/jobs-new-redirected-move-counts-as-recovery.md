# A move that was redirected counted as a recovery

State: fixed

**Found by** the campaign's seed 2027, whose check `calm_costs_no_search` failed.

**How it showed.** With no fault, a job began to move to a borrowed core, and 0.4 s later got a worker of its own. It went on from the same level, but its `recoveries` became 1.

**Cause.** An epoch that a new assignment breaks off at its start is not counted. But a new leader could not tell whether a member had been lost too, and so always counted it.

**Fix.** Each member tells the leader whether the new group lacks anyone from its last plan.

**Cost.** None.

**Test.** `Moves.OneThatIsRedirectedToANewLeaderIsNoRecovery`, seen to fail without the fix. The seed was not run again after it.
