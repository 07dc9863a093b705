# Valid submissions made the job log unreadable

State: fixed

Found by a review of the code against etcd (a model). After 18,000 jobs with 16 KB of tags each, no coordinator could catch up, and no log said why.

**Cause.** Each read asked for 512 entries of up to 1 MiB, and both members parsed them all before a time-out of 3 s. Each retry asked for the same.

**Fix.** Reads go in pages of at most 32 values, which shrink after a large answer and to one after a failure. An answer is bounded by its bytes, compressed and expanded, and by time. A member
vouches from an entry's last few keys, so the whole is parsed once, outside any time-out. A new entry may expand to 32 MiB at most. The index's memory counts against the quota, since tags
that compress well were bounded by nothing. A failure that lasts 5 s is logged, named in refusals, and listed in `/cluster`. The follower and the election now survive any exception.

**Cost.** More requests for each start, not measured by themselves. See [large stores](store-new-large-stores.md).

**Tests.** `Store.AnAnswerAboutTheLogIsBoundedByItsBytesCompressedOrNot`, `PageSize.*` and `Records.AreBoundedHoweverWellTheyCompress`.
