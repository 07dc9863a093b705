# A voided job whose `finish_by` had passed never ran again

State: fixed

Found by a tester who checked the clients' record (a model).

**Cause.** Each attempt got the limits of the submission.

**Fix.** `Job::time()` gives those of the present attempt, and drops a `finish_by` from before it began. The same span again would not do, since one revocation can void a year of nights at once.

**Cost.** None.

**Test.** `Voiding.AFinishByBindsOnlyTheAttemptsThatBeganBeforeIt`.
