# Only a `safe` printed its chance of a collision
State: partly fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** The text of a violation or an `incomplete` had no such line. The figure of a job for `any` left out its
fixed lengths.

**Cause.** The sentence was tied to the verdict, and the figure to the last search.

**Fix.** Every result prints it, in the commands and on the dashboard, and a job for `any` adds the bound for all its fixed
lengths. The figure still leaves out two caches of the search for `stuck`. Each look-up there compares one entry, on over 100
bits beyond its index, so 10^12 look-ups add less than 10^-18. Counting them would make the figure depend on the workers.

**Cost.** None.

**Test.** `test_every_verdict_gives_its_chance_of_a_collision` and
`test_a_job_for_any_length_counts_the_collisions_of_each_length` in tests/cli/test_statements.py.

No test is expected to fail: the caches' look-ups are not counted, so a test has no figure to demand.
