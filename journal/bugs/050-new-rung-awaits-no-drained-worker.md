# A planned reboot made an accepted rung `incomplete`

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** The only large worker was drained and stopped while a ladder's first rung ran. The second, which has a violation, ended at once as too large.

**Cause.** A job waits for a drained worker unless it came after that one stopped. The scheduler judged that by the jobs that it had been handed, and it gets rungs and weakenings only when they are due.

**Fix.** It is told the newest job that is saved. A weakening counts as having come with the job that it weakens.

**Cost.** Such jobs now wait up to 24 hours, as others do.

**Test.** `Unequal.ButARungOrWeakeningThatWasAskedForBeforeDoes`. It needs the new interface, so only the tester's script was seen to fail before.
