# In a rolling upgrade, one hung etcd made the cluster refuse jobs

State: partly fixed; the rest: open

Found by a tester of the commands and the operator's tools (a model). Two coordinators were upgraded, and the etcd of the third was paused.

**Cause.** The two left new jobs to the older one for as long as its peer port answered.

**Fix.** An older one counts as away unless it is ready.

**Cost.** If it is not ready for 10 s while the other two take a job, it must be upgraded before it serves again.

**Test.** `Peers.AnOlderOneThatTakesNoJobsCountsAsAway`. The whole case needs the program of 0.5.0, which CI lacks.

**Left.** One moment of `ready` renews the 10 s. A tester of the fix (a model) paused that etcd for 8 s in every 8.5. Submissions took up to 16 s, and one of 22 ended with its fate unknown.
With all three upgraded, all 22 were saved within 3 s. It costs only availability. The remedy is to stop or upgrade the older one, which the refusal does not say.
