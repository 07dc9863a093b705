# The reason of an `incomplete` can depend on the size of its group

State: open

**Found by** a tester of the cluster (a model).

**How it shows.** Two statements pass a limit of the language in the same level. Groups of 1, 2 and 4 name the first, and a group of 3 the second. Both are true, and the verdict, count and digest agree.

**Cause.** A member keeps the first such error that it meets in a level, and then only checks the level's other states. Which it meets first depends on its partitions.

**What a fix needs.** The error of the least state would not depend on the group. To find it, members must go on expanding the lesser states one at a time, in slices, since one such step can take seconds. That was not attempted.

**Expected to fail.** `test_a_reason_does_not_depend_on_the_group` in tests/cluster/test_searches.py. Its level has 32 such statements, so that the order of a frontier does not matter.
