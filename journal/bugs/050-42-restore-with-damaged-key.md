# A restore from a backup with a damaged key and no mark lost every job

State: partly fixed

Found by a tester who listed the known bugs (a model). The cluster served nothing, and its refusal grew without end.

**Cause.** Only a high-water mark showed that the log went on, so the restore's own entry took the damaged one's place. The note of the trouble quoted the refusal, which quoted the note.

**Fix.** Before a restore is recorded, the database is asked for any later sound entry, and what is missing before that is a gap like any other. This needs no running source, so it also covers a crash of that one. A key that is damaged into another key of the log had the same effect, even with a mark. Such an entry now counts as damage where it lies, and is found again by its id, so nothing is lost.

**Cost.** One read for each restore or cold start.

**Left.** If there is no mark, and the very last entry's key no longer begins with `log/`, the backup looks one entry older than it is.

**Test.** `test_a_backup_in_which_a_key_is_damaged_is_restored_with_the_later_jobs`, with four kinds of damage.
