# A bad disk shaped a result, which was then reused

State: fixed

Found by a tester of the record of clients' requests (a model). A search that a damaging disk had stopped ended as `violation`
with the random runs' trace and half of the states, and later jobs took that result over.

**Cause.** The random runs put their violation into the unsound outcome, and an outcome with a violation was never reported as a
failure.

**Fix.** An unsound outcome gets no violation from the random runs, and is always a failure. If it is still the result after all
tries, the store adds the early trace and marks it as cut short, so it is not reused. Besides, a member whose disk keeps damaging
its overflow now fails by itself, as a fault of its machine, before the group has used up its failed checks. The job then goes on
without that worker.

**Cost.** None measured.

**Test.** `SmallWorker.ADiskThatKeepsDamagingStatesIsItsMachinesFault`.
