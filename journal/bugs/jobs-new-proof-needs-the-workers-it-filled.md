# A proof came to need the workers whose memory it happened to fill

State: fixed

Found during the work on [spare workers](../spares-and-the-reserve.md), before any release had it.
The scheduler raised a job's need of workers to fit the memory that its group used. But a proof by stretches uses more memory only because it has more members, each with stretches open.
So its spares became workers that it needed, and the job kept them after the proof. That cost other jobs time, and changed no answer.

The memory of a proof by stretches no longer counts towards its need (f58adca2).

**Test.** `ScriptedProof.DoesNotComeToNeedTheMemoryThatItsSparesFill`.
