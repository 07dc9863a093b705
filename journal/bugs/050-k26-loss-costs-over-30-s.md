# A loss can cost more than 30 s

State: open

Found by a reader of the lists of promises and known issues (a model). It does if a level is longer, or disks lack room. Three workers of several domains can cost the whole search.

**Cause.** A checkpoint waits for its level's end, and its copies [outlast one domain](../failure-domains.md).

**Fix.** None yet.

**Test.** None.
