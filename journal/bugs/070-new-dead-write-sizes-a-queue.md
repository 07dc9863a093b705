# A write that never runs sizes the placement queue

State: open

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** With a stated `unplaced = 1`, a ring is `safe`. A longer write in code that no run reaches makes it a violation.

**Cause.** The queue has room for `unplaced` of the longest write in the text, counted in words.

**Fix.** Not tried. The queue would have to count requests.

**Test.** `test_a_write_that_never_runs_gives_the_placement_queue_no_room`, which is expected to fail.
