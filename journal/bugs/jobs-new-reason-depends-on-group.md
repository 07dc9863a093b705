# The reason of an `incomplete` can depend on the size of its group

State: fixed

**Found by** a tester of the cluster (a model).

**How it shows.** Two statements pass a limit of the language in the same level. Groups of 1, 2 and 4 name the first, and a group of 3 the second. Both are true, and the verdict, count and digest agree.

**Cause.** A member keeps the first such error that it meets in a level, and then only checks the level's other states. Which it meets first depends on its partitions.

**Fix.** A level in which a step was given up, and no state is a violation, is expanded again: with no pruning, and one state at a time. Each member keeps the error of the state with the least hash, and takes steps only from
states with a lesser one. The least of the members' errors then depends on the level alone. The order is by hash because one such step can take seconds: in any order of n states, only about ln(n) set a new least.

An error in checking a state, as opposed to taking a step from it, still ends the search at once.

**Cost.** That one level is searched twice, and each member meets about ln(n) more errors. Only a job that ends `incomplete` for this reason pays. Not measured on a large level.

**Test.** `test_a_reason_does_not_depend_on_the_group` in tests/cluster/test_searches.py, which failed before. The tester's script passes.
