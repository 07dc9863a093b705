# Whether a variant gets a verdict can depend on the machine

State: open

Found by a reader of the lists of promises and known issues (a model). A slow coordinator refuses a variant that a fast one takes. Under `cpu = arm`, [sizing the queues](jobs-new-pilot-depends-on-memory.md) can need more memory than the search.

**Cause.** A submission has a limit on time, and the pilot cannot overflow to disk.

**Fix.** None yet.

**Test.** `test_sizing_the_queues_needs_no_more_memory_than_the_search` is expected to fail. Only a clock shows the slow coordinator.
