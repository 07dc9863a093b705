# Only a `safe` printed its chance of a collision
State: fixed

Found by a reading of the journal and the documents (a model).

**How it showed.** The text of a violation or an `incomplete` had no such line. The figure of a job for `any` left out its
fixed lengths.

**Cause.** The sentence was tied to the verdict, and the figure to the last search.

**Fix.** Every result prints it, in the commands and on the dashboard, and a job for `any` adds the bound for all its fixed
lengths. Two caches of the search for `stuck` knew a state by a hash of 120 bits, which the figure left out. Counting their look-ups would have made it depend
on the workers, so they now keep whole states, and have nothing to add.

**Cost.** The walks' cache takes 2 MiB for each thread in place of 1, and both hold fewer answers if states are wide. The time was not measured.

**Test.** `test_every_verdict_gives_its_chance_of_a_collision` and
`test_a_job_for_any_length_counts_the_collisions_of_each_length` in tests/cli/test_statements.py.

tests/shard/answer_cache_test.cc gives two states one hash. It cannot be run on the old code, and no variant is known that made the old caches collide.
