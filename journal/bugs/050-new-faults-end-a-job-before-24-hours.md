# Faults can end a job before 24 hours

State: open

**Found by** a reader (a model) who held the manual against the promises of 0.5.0. The brief lets faults delay a verdict, but not change it. 0.5.0 has each case, and more.

| the job ends `incomplete` | why that was chosen |
|---|---|
| It needs a lost worker with a `--lifetime`, which another seems to replace, and 15 minutes have passed. After SIGTERM it does not wait. | [Most spot machines never return](050-65-added-worker-ends-a-waiting-job.md), and each job that is too large would wait a day. |
| It has failed three times or more, and on every worker. | It looks like [a bug of ringcheck's own](050-k11-failures-end-a-job-early.md), though all the machines may be bad. |
| Thirteen of its workers have died in a row. | It looks like a job that kills machines. |

**Fix.** None was tried for these. Each could wait its 24 hours, at the price of a night's report whenever the guess is right. No such job passes a report, and no verdict is wrong.

**Test.** `KnownIssue.AJobWaitsForASpotMachineThatIsAwayForAnHour` and `KnownIssueOfAJob.ItOutwaitsThreeBadMachines` are expected to fail.
