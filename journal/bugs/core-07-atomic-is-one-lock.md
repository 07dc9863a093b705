# Two locks that are written as `atomic` are one
State: no fix possible

Found by a reading of the journal and the documents (a model).

**How it showed.** Races between two real locks are not searched if both are written as `atomic` blocks on one host, and no
result said so.

**Cause.** That is what the language defines: a block takes its host's lock.

**Fix.** No checker can tell which blocks stand for different locks. `Assumes` now says that they share one, wherever a
variant has a block. A second lock can be written with `cpu_compare_swap`.

**Cost.** None.

**Test.** `Grounds.EachLimitOfTheModelIsNamedWhereItApplies` in tests/report/grounds_test.cc.

**Expected to fail.** `test_two_threads_race_under_two_locks` in tests/known_issues, whose twin with `cpu_compare_swap` has the race. It can pass only once a block can name its lock, and must then name one.
