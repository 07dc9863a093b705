# A restore forgot all but the last fifty revoked workers

State: fixed

Known from the design. A bookmark travels in a header, so it held 3,500 bytes of revocations. After a restore from an older backup, the earlier workers could join again and their `safe`s stood, though witnesses were there.
Tokens were never at risk: a restore voids them all.

| option | why not, or why |
|---|---|
| Add a count, and warn if the log has fewer. | It tells of the loss, and mends nothing. |
| Carry short hashes, or a Bloom filter. | It moves the limit to some hundreds, and a false match bars a sound worker. |
| Give each worker another page. | A command, or a small fleet, still holds a part. |
| **Keep the whole list beside the bookmark, which only names it.** | Chosen. The list travels only when it has changed. |

A worker also used to give up its revocations for those of any scheduler that had accepted its bookmark when the link opened, however long ago. Now the answer names the list that it replaces.

**Cost.** A bookmark is back under 200 bytes. After each revocation, every command makes one more request, and every worker swaps its list once and syncs it to its disk.
A program that only echoes the header `Bookmark` no longer carries revocations.

**Tests.** `test_a_witness_knows_every_revocation_however_many` and `Store.ABarListBringsBackAnyNumberOfRevocationsAndUndoesNoUndo`, which has 3,000.
