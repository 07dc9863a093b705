# A leftover `restore` file restored by itself, with its old time

State: fixed

Found by a tester of the operator's tools (a model). A backup that held the file restored the cluster at the time of an earlier restore, so ids repeated and a revoked token worked.

**Cause.** The file was believed wherever it came from, and its time was used for ids and tokens.

**Fix.** Ids and tokens go by the time at which the restore takes effect. The file names its own inode and time of birth, so a copy is ignored, with a line in the log. An image of
the disk still carries the word, but not the old time.

Operators run `restore`, make a new administrator's token, and only then start the coordinators. So a token of `admin` is spared if it was made after the command and
within the last hour. That is the optional `asked_ms` in the entry. Earlier releases ignore it and void that token too, so the format's number stays.

A lead of the same tester is closed too: the file was deleted while the coordinator still counted as ready, up to 3 s after it had lost its majority. It now goes only after a write has succeeded.

**Cost.** Users' tokens that are made between the command and its effect are void.

**Tests.** `GateModel.EachRestoreNeedsItsOwnWordAndHasItsOwnTime`, `test_a_backup_of_the_word_to_restore_is_no_word` and `test_a_restore_that_waited_voids_what_was_made_meanwhile`.
