# A search with sequence numbers ignored `cancel` and `max_time`

State: fixed

**Found by** a tester of the clients (a model).

**How it showed.** A safe variant ran on, and said that it waited for its trace.

**Cause.** That search ran as part of concluding the one before, whose false finding was still in the job's note.

**Fix.** It is a stage of its own in the plan. That stage's own search is empty, so nobody holds a finding while the reference checker searches. At a limit on time the scheduler stops it after 5 s.

**Cost.** One more start of the job's members.

**Test.** `Chain.NoFindingIsHeldWhileSequenceNumbersAreSearched`.
