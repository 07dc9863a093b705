# An entry of the job log that was damaged on all three disks blocked a start

State: fixed

Found by a developer (a model), while fixing [store-01](store-01-one-flipped-entry-kills-store.md). Each start reads the whole log, so one entry that was sound on no disk locked every job away.

This entry once said that no fix was possible, since whatever was then served would be wrong for some lost entry. But the worst that it can have held is a revocation, and voiding all tokens covers that.

**Fix.** In most cases the entry was not lost at all: etcd's own log still held the write, under checksums. All three coordinators now search that, and their old databases, for a copy with the id that the next entry or a mark names.
Only if all three fail does a marker take its place. The next entry records a restore that gives it up, and a coordinator that had read the real entry starts afresh, so that all decide on one index.

A lost revocation of a worker would have brought its void `safe` back, and hidden the result of the second run. A later attempt or an early trace now voids it again.

**Not chosen.** A command to give an entry up: the other jobs would wait for a person, and a backup can still be restored afterwards. Markers that are exempt from the chain of ids: every reader and the marks would need the exception.

**Cost.** All tokens. The jobs that the entry submitted are gone, and a job that it cancelled runs. A worker that it revoked must be revoked again. A job that reused a lost result no longer names its workers, so revoking one does not void it.
Nothing is given up while a coordinator is away.

**Tests.** tests/cluster/test_lost_entries.py, and `JobIndex.AVoidSafeDoesNotComeBackWhenTheRevocationIsLost`.
