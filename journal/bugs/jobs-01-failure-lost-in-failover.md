# A failure that a scheduler missed left its job running for ever

State: fixed

Found by a tester of the record of clients' requests, and a tester of the workers and the scheduler (a model). A compile failed on
a small worker just as the scheduler changed. The job then showed as `running` for good, beside an idle larger worker.

**Cause.** The failure was a message of its own, repeated once after each Hello. A new scheduler had not yet adopted the member at
that moment, and dropped it. The watch for idle groups did not help, as a task without a search never counted as idle.

**Fix.** The message is gone, and the failure is a field of the task's regular report. Three more nets catch the kind: a task is
idle whenever neither its search nor a child works for it, a member that is missing from its worker's report is started again, and
a child that gets no processor time for a minute is killed and tried again.

**Cost.** None measured. Reports carry a failure until the member is stopped.

**Test.** `Blame.ANewSchedulerHearsOfAFailureThatTheLastOneMissed`, `Blame.AMemberThatItsWorkerDoesNotHaveIsStartedAgain` and
`OneWorker.AMemberThatWillDoNoMoreCountsAsIdle`.
