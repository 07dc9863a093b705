# A job that was making its result was set aside, and a move counted as a recovery

State: fixed

Found by the fault campaign, in its calm minute. One job was set aside while it sampled its states for the profile. Another showed
a recovery after a new leader had broken off a move, though it repeated no level.

**Cause.** A finished search still counted as a large job. Any epoch that was broken off counted as a recovery.

**Fix.** Once the outcome is known, the leader goes on alone, as a guest that nothing sets aside. An epoch that lost no member and
no level is no recovery. The same run showed that the campaign took the next search of a chain for a setback, so it now knows
which variants may be chains.

**Cost.** None.

**Test.** `Blame.AJobThatIsMakingItsResultKeepsOnlyItsLeader` and `Moves.ANewLeaderInTheMiddleOfAMoveIsNoRecovery`.
