# After disks went back in time, a `safe` omitted a worker

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** Revoking that worker voided nothing.

**Cause.** A job went on from logs that were newer than its note, and so had names that the note lacked.

**Fix.** [Such logs are deleted](050-44-restore-hides-a-worker.md). It was made before this report, whose case was then run again.

**Test.** `Revoking.LogsThatWereWrittenUnderALaterNoteAreDeleted`.
