# A proof starts again once one message outgrows a worker

State: open

Found by a tester who checked the clients' record (a model). With no fault, its states fell from ten million to nothing.

**Cause.** A stretch cannot overflow to disk, so the proof goes on by levels, from the initial state.

**Fix.** None yet. The levels could begin at the exits of the last final stretch.

**Test.** `KnownIssue.AProofKeepsItsWorkWhenAValueOutgrowsTheMemory` is expected to fail.
