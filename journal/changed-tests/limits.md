# Tests changed for limits on time and ladders

Read by a tester (a model).

- `Records.KeepEveryFieldOfFormat3` only gains `time`, `rung` and `elapsed_ms`, each with a value that is not its default. It is as strict.
- The simulator's judge accepts an early end only from a job that has a limit and can have reached it. Jobs have limits only under `--time-limits`, so the other nights are judged as before.
- It lets such a job end with a finding and no trace of its own only if a worker made an early trace. The simulated store fails the night if a scheduler sent that trace and it was not saved first.
- The judge measures `max_time` from the submission, and does not demand that a limit ends a job. `deadlines_test.cc` holds both of those.
