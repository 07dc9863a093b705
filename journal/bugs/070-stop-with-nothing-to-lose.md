# A violation behind a dead adapter's stop can have no trace

State: fixed

**Found by** random variant 41001945, one of 2,280. It is not in 0.6.0.

**How it showed.** A real `stuck` ended `incomplete`: "its trace does not replay on the reference checker, which is a bug in ringcheck". It needed `nic_failures`, and a write that nobody reads.
Whether it showed depended on which of several shortest paths was chosen. There was no false `safe`, since the search had a step too many.

**Cause.** A dead adapter can stop only while it has something to lose. A pull forgets nothing on its way, so there it still has the unread write. Among small steps that write is placed at once, and the stop is not enabled.
`Speller::append` in `compiler/pull/spell_out.cc` mends such differences for accepts and placings, and not for a stop.

**Fix.** The stop counts only what small steps would have kept: `DirectionCode::would_keep_accepted` (62a3c027).

**Test.** `tests/litmus/dead-adapter-does-not-stop-for-an-unread-word.ring`.
