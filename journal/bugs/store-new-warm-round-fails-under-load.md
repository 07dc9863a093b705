# On a slow machine a warm round failed again and again

State: fixed

Found by a developer of the job store (a model), in a run of the gate's tests on three overloaded cores. Two coordinators changed leader about 50 times in two minutes, and the third stayed at the gate.

**Cause.** This is read from the logs, and was not reproduced at will. The round checked that the term had risen as soon as etcd had handed over. etcd reports the term of the last entry that it has applied,
which comes a few messages later.

**Fix.** One more write comes before that check.

**Cost.** One write for each warm round.

**Test.** `Barrier.PassesThoughTheNewTermIsAppliedLate`, on a stand-in for etcd that applies an entry only when a write needs it. It fails without that write.
