# After a restore, a `safe` omitted a worker that had a part in it

State: fixed

Found by a tester of the job store (a model). Revoking that worker voided nothing.

**Cause.** The restored note on the job was older than the checkpoints from which it went on.

**Fix.** A restore gives each unfinished job a new attempt, numbered by the clock, so no log, checkpoint or held result of the lost history fits it.

**Cost.** Searches under way begin again after a restore or a lost entry.

**Test.** `Voiding.ARestoreGivesEachUnfinishedJobANewAttempt`.

**Second fix.** Three disks that went back unnoticed, with no `restore`, could still lose such a name. That took all of these at once: no job or result was saved since, or the workers' bookmarks would show it, and every member of the job had restarted.
Each name that joins a note now extends a chain of digests, and the note keeps them all. A group is told the digest of its saved names, and each member keeps it as the name of an empty file beside its logs. A worker shows those in its `Hello`, and logs with a digest that the note lacks are deleted.
Running members and held results show the digest too, where they had shown a count.

| option | why not |
|---|---|
| The number of names in place of a digest. | A note that went back can grow to the same number with other workers. |
| The digest inside each checkpoint. | Each engine would need it. The worker's folder can keep it for all, and hides the file from them. I had taken that file for a change to three engines. |
| A file with its own `fsync` before the group begins. | That can wait for seconds behind a checkpoint. Each checkpoint syncs the folder anyway. |
| Begin every search again after a cold round. | Searches must outlast a power cut. |

It assumes that a file system keeps a rename if it keeps a later write to that folder, as those with a journal do. That matters only for a checkpoint whose sync a power cut ended.

**Its cost.** About 20 bytes a name in the note, and one rename a member when a group gains a worker. Neither was timed.

**Its tests.** `Revoking.LogsThatWereWrittenUnderALaterNoteAreDeleted` and `RealFolder.KeepsAJobsLastLabelOutOfItsSearchsSightUntilItIsRemoved`.

On real processes, three disks went back after a third worker had searched a million of a job's states and left. The job began again from its start, where it had had five million. That is one run, and we did not repeat it on the build before.
