# A guessed hang was replayed without a budget

State: fixed

- **Found by** a tester of the rules (a model).
- **How it showed.** A proof of 2 s took 11 minutes, or ran out of memory.
- **Cause.** A hang of smaller sizes was handed to the reference checker at the job's sizes, which searched breadth-first for a way out.
- **Fix.** The fast engine first runs on from there, for 4,096 steps at most. Only a quiet state that it finds stuck is replayed. If that replay fails, the job goes on.
- **Cost.** One more compile for such a guess, and its early trace runs on to the hang.
- **Test.** `Survey.LiftsOnlyAHangThatTheJobHasToo`.
