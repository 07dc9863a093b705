# A restore from a backup with a damaged key and no mark lost every job

State: fixed

Found by a tester who listed the known bugs (a model). The cluster served nothing, and its refusal grew without end.

**Cause.** Only a high-water mark showed that the log went on, so the restore's own entry took the damaged one's place. The note of the trouble quoted the refusal, which quoted the note.

**Fix.** Before a restore is recorded, the database is asked for any later sound entry, and what is missing before that is a gap like any other. This needs no running source, so it also covers a crash of that one. A key that is damaged into another key of the log had the same effect, even with a mark. Such an entry now counts as damage where it lies, and is found again by its id, so nothing is lost.

**Cost.** One read for each restore or cold start.

The first fix looked only at keys that begin with `log/`. An entry outside those was given up, or if it was the last and there was no mark, dropped in silence. Now the few keys that are of no entry, blob or note are read too, and the entry is saved again from there.
That alone still failed the test: another member, which held only a damaged copy, recorded the restore first. So none does while it holds anything in the next place.

**Test.** `test_a_backup_in_which_a_key_is_damaged_is_restored_whole`, with five kinds of damage. Three failed after the first fix.
