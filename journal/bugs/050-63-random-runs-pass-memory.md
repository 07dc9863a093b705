# Random runs took 256 MiB that no limit covered

State: fixed

**Found by** the testers of stress and of the search (a model).

**How it showed.** With wide states and many successors, `check --memory 256M` passed its limit, and lost a verdict or a trace.

**Cause.** Each of 32 runs kept up to 4 MiB of successors, and they were still held while the trace was replayed.

**Fix.** A run keeps 256 KiB, so all keep 8 MiB. They are freed before the outcome is described, in `check` and on workers. The budget is fixed, since what runs find must not depend on `--memory`.

**Cost.** With states of over 1 KiB, a run chooses among a smaller sample than 256 steps, and a trace may shrink less.

**Test.** `test_random_runs_over_wide_states_keep_to_the_memory`.
