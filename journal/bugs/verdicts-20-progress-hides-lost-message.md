# One `progress;` turned off the check that a stream is delivered

State: fixed

Found by a reading of the journal and the documents (a model). A clock with `progress;` made a lost message `safe`.

With that statement nothing else counted. Now it counts only once all streams are delivered and all processes have ended, and until then those are the only progress. So it hides no deadlocked
process either. A process that loops and has no way to end is taken for a service there, so that it keeps its verdict. Proofs for any length used the statement's flag for a raised count, which now has its own.
Traces of fabrics 1 to 3 keep the old rule.

Cost: not measured. The search for a way has to reach a delivery, as in any other variant. Test: `tests/litmus/progress-stands-in-for-no-message.ring`.
