# A worker gave up on a variant that `check` compiles in the same memory

State: fixed

**Found by** a tester of jobs (a model).

**How it showed.** A litmus file was `safe` with `--memory 450M`, and `incomplete` on an idle worker of that size.

**Cause.** A worker held the first compile to half of its memory, though that job had no search yet.

**Fix.** It may take all that it can claim, as in `check`.

**Cost.** Searches beside such a compile move more to disk.

**Test.** The test of the file that is costly to compile now has a worker of 512 MiB.
