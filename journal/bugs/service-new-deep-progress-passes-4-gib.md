# The progress of one very deep job took a coordinator past 4 GiB

State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** Nine readers of `/jobs/ID/progress`, for a job of 8,000,000 levels, took a coordinator to 6.2 GiB.

**Cause.** Each parsed all the levels, and then made a JSON list for each one: about 130 bytes a level.

**Fix.** A coordinator never parses a result's levels. They stay text, also in a job's own answer, where they are now the last key. One reader of 400,000 levels takes 8 MiB, and took 52.

**Not changed.** A reader still holds the result's text and its answer, so the cost grows with a depth that the user has allowed.

**Cost.** None.

**Test.** `test_the_levels_of_a_very_deep_job_take_little_more_memory_than_their_text`, which fails on the build before.
