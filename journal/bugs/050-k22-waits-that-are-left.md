# Five rare faults are left by entries that are marked as fixed

State: partly fixed; the rest: open

Found by a reader of the lists of promises and known issues (a model). They are [a disk that stalls only in `fsync`](jobs-new-job-waits-on-a-stalled-disk.md), [a cancel that needs a worker](cancel-waits-for-a-saved-trace.md), [a socket that nobody answers](service-new-restart-leaves-a-caller-waiting.md), [a first start that asks for `found` again](../founding.md), and [a lost entry whose marker is damaged](../slowest-answers.md).

**Cause.** Each entry has its own.

| fault | now | test |
|---|---|---|
| A worker that starts afresh keeps a socket. | Fixed. The new process closes all that it inherits, by the code that a coordinator had. | `test_a_hung_worker_starts_afresh_and_its_job_goes_on` |
| A disk stalls only in `fsync`. | Its worker is `sick` after 10 minutes, where it went on without checkpoints for ever. That is far from the 15 s of other stalls. But a sound sync of gigabytes can take minutes, and a short limit would make a fleet with slow disks sick all at once. | `DiskFault.IsASyncThatNeverEnds`, of the rule alone |
| A first start asks for `found` again. | The word was spent before the disk had noted the round, so a crash or a failed write between the two lost it. The order is now the other way. A second crash, just as the repeated round sets a disk's notes aside, can still do it. The 60 random starts were not repeated. | `test_the_word_is_not_spent_before_its_disk_has_noted_the_round` |
| A cancel needs a worker. | Open. The next scheduler cannot tell whether the saved trace is the one that the note still awaits, or an earlier and longer one. The trace's entry would have to name the search. Any worker ends the wait. | `KnownIssueOfAJob.ItsCancelNeedsNoWorkerOnceItsTraceIsSaved` is expected to fail. |
| A lost entry's marker is damaged, or past 256 MiB. | Open. To end the chain at any key with two values would also end it at each torn page that is no longer in use, and so slow many starts. It takes an entry that is lost on all three disks, and yet sound in a free page. | none |

**Cost.** None measured.
