# A resumed night was written whatever the store's size

State: fixed

Found by a reading of the code (a model).

**How it showed.** Each `nightly` that keeps a job saves a small entry, and nothing checked for space first. So a script in a loop could use up the room that is kept for results.

**Fix.** It is refused from seven eighths of the quota on. Three quarters, as for new jobs, would have failed the rerun of a night that is all saved. To skip the entry would let a late request replace a kept job once there is room again.

**Cost.** One more question to etcd for each such run.

**Test.** `Store.ANightIsResumedOnAFullStoreButLeavesRoomForResults`, which fails without the check.
