# An accepted read was taken for proof that sequence numbers agree
State: fixed

Found by a tester of the fabric (a model). Our [rules for duplicates](verdicts-new-what-the-model-assumes.md) made it.

**How it showed.** After a reset under `reuse = same`, a ring probed with a read and wrote only if that succeeded. It was `safe`, though the write can be acknowledged and dropped.

**Cause.** A duplicate read could only time out, so one that succeeded had been accepted in order, which ended the duplicates. By the tester's reading of rxe, a responder replays a duplicate read or flush that it has saved.

**Fix.** An accepted read or flush leaves the responder ahead, and so stands for both the new and the replayed one. It costs only variants that reset under `reuse = same`, and was not measured.

**Test.** `answered-read-leaves-the-duplicates.ring`, which the program from before calls `safe`.
