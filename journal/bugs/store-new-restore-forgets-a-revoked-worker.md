# A restore or a lost entry forgot that a worker was revoked

State: fixed

Known from the design. The revocation was only an entry of the job log. Without it, the worker's `safe`s stood again and were reused, and the worker could join. The manual said to revoke it again.

| option | why not, or why |
|---|---|
| Void every `safe` at a restore, as with tokens. | A year's searches would run again after one flipped entry, and the bad worker would take part. |
| Let a revoked worker note that in its folder. | A bad machine is usually off or wiped by then. |
| **Keep the revocations outside the log, and save again what it lacks.** | Chosen. The coordinators' file `revocations` covers a lost entry and a damaged database. Bookmarks cover old disks: every worker has one, and so has the command that revoked. |
| **Reuse no `safe` from before a restore.** | Chosen too. It covers the time until a witness calls, and a revocation of which no copy is left. |

An undo is never saved again, since a late witness could then lift a newer revocation. So a name that was let in may be barred once more, which costs only searches.

**Cost.** The first night after a restore reuses no `safe`. The copies are now [whole lists](store-bookmarks-held-fifty-revocations.md).

**Tests.** tests/cluster/test_lost_revocations.py, `Voiding.NoSafeFromBeforeARestoreIsReused` and `Store.ABarListBringsBackAnyNumberOfRevocationsAndUndoesNoUndo`.
