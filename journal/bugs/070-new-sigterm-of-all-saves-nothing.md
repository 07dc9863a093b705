# If all workers get SIGTERM, they save nothing

State: open

**Found by** a tester of cells (a model). 0.7.0 has it too.

**How it showed.** Four workers ended within 50 ms of a notice of 25 s. Their proof went back to its last regular checkpoint, or to nothing if others replaced them.

**Cause.** `has_handed_over` holds for every stopping worker once none is in service, so nobody asks the job to save.

**Fix.** Not tried. Large jobs should be set aside first, which saves a checkpoint.

**Test.** `KnownIssue.TheLastWorkersSaveAProofBeforeTheyEnd`, which is expected to fail.
