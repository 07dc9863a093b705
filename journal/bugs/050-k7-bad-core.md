# A core that miscomputes can give a false `safe`

State: no fix possible

Found by a reader of the lists of promises and known issues (a model). It has not been seen.

**Cause.** No check covers compiled code, the batch under way or a finished outcome.

**Why no fix exists.** Every check runs on a core too. A core that wrongly takes a violation's test for false leaves just what a sound core leaves on a correct variant, and so does a coordinator's core that flips the verdict after the last check.
A second search on other machines makes that less likely, but cannot rule it out, needs a second machine, and doubles every night. So it is left to the user: `--no-reuse` searches again, and the digests can be compared. The promises cover crashes, pauses and partitions, and not this.

**Test.** None.
