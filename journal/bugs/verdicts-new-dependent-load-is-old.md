# Under `cpu = arm`, a load that depends on another can give an old value

State: open

Found by a reading of the journal and the documents (a model).

**How it shows.** A consumer loads an index and then the slot at that index, and the producer has a `store_fence` between the two stores. Arm keeps those loads in order, but the
verdict is a violation. The mistake only adds executions, so it hides none.

**Cause.** Only a fence ends a thread's old values. The model follows dependencies from a load to a later store, and not to a later load. No fix was attempted.

**Expected to fail.** `test_a_load_that_depends_on_another_gives_no_older_value` in tests/known_issues.
