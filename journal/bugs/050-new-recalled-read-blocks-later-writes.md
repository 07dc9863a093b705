# A read that an error puts back in flight blocks the writes behind it

State: fixed

**Found by** a tester of [the fix that caused it](050-new-accepted-read-is-never-denied.md) (a model). 0.5.0 rightly gives a violation.

**How it showed.** A read is accepted, the owner revokes its region, and the requester closes and refills the source of a later `write_from`. That write can pass the read, but the variant is `safe`. `Assumes` does not say so.
A trace can also say that such a read arrived after the error, though it was accepted before.

**Cause.** `recall_reads` puts the read ahead of all that is in flight. Its key is wrong by then, so it can only be denied or vanish, and each ends the packets behind it.

**Fix.** `recall_reads` is gone from both engines. To accept a recalled read whatever its key, with no effect, was not tried.

**Cost.** The older bug is open again. It is the lesser one, since `Assumes` names it. Time and states were not measured.

**Test.** `tests/litmus/write-passes-a-revoked-read.ring`.
