# A core that miscomputes can give a false `safe`

State: open

Found by a reader of the lists of promises and known issues (a model). It has not been seen.

**Cause.** No check covers compiled code, the batch under way or a finished outcome.

**Fix.** None yet. It would take a second search on other machines. The promises cover crashes, pauses and partitions, and not this.

**Test.** None.
