# Other users' jobs made a job that fits end as too large

State: fixed

Found by a tester of the cluster (a model). A job that was `safe` alone ran out of memory twice while another user kept small jobs
in the queue.

**Cause.** The second try had its disks cleared, but not its guests, and more kept coming.

**Fix.** A try does not count if any other job ran beside a member in its last 10 s. The job's workers then take no more guests
until its search ends. Lifting that at the next new level was considered and dropped: the guests would have sent it back to level
0 again and again.

**Cost.** New jobs wait for such a job if it has all the workers, and `status` says so.

**Test.** `Fit.AJobThatRunsOutOfRoomBesideOthersGetsItsWorkersToItself`.
