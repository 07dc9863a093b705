# A job that had run out of memory was never given more workers

State: open

Found by a run of the simulator: seed 9593, one of 12,000 nights. It has not been seen on real processes.

**How it shows.** The scheduler changes just as a search ends, and the job starts again on one of the smallest workers. It runs out of memory, and that worker is drained two seconds later.
Eight others are idle, two of them ten times as large, yet nothing happens in the 11 minutes that the night goes on.

**Cause.** Not traced.

No test is expected to fail, since any change to the sources may give that seed another night.
