# A crash behind a fence failed the search

State: fixed

Found by a tester of the fabric (a model). The usual append to a log ended `incomplete` by a failed check, if its client could crash.

**Cause.** The generated code took the requests away and then subtracted those that a fence held, which gave a negative count. An adapter's silent death did the same.

**Fix.** The count stops at 0, and both steps then drop the packets.

**Cost.** None.

**Test.** `tests/litmus/fenced-request-meets-a-crash.ring`, which fails on 0.5.0.
