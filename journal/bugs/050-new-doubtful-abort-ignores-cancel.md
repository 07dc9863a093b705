# A job with a doubtful `abort` ignored `cancel` and `max_time`

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A safe variant went on for 23 s after its cancel. With too little memory, its result said that a violation had been found.

**Cause.** As in [bug 68](050-68-numbered-search-ignores-cancel.md): the literal search past late refusals ran as part of concluding the search before, whose finding was still held.
By reading, `check` also gave neither search its alarm.

**Fix.** It is a stage of its own, whose own search is empty. `check` can stop both such stages.

**Cost.** One more start of the job's members, and one more replay.

**Test.** `Chain.NorWhileTheRefusalsBehindAnAbortAreJudged`.
