# A large queue kept every scheduler from taking office

State: fixed

Found by a tester of the operator's tools, and by a review of the code against etcd (models). With 280 unfinished texts of 1 MB, each new scheduler failed to load them, in silence.

**Cause.** One request asked for up to 1,024 whole blobs. The notes, and a blob that was fetched from a peer, were each one unbounded range too.

**Fix.** All three are read in pages ([store-04](store-04-job-log-unreadable-after-restart.md)), a blob chunk by chunk. A coordinator that keeps failing to take office says so in its log and in `/cluster`.

**Cost.** An election makes two more trips through Raft for every 32 notes. Not measured.

**Tests.** `Store.BlobsAreReadInBoundedAnswers` and `Store.ANewSchedulerGetsEveryNoteButOneThatIsTooLarge`.
