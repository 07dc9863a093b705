# Waits and fault tests that changed for 0.8.0

Read by two testers and a second reader (all models), none of whom changed them. The findings come from reading. No test lost a seed, and none got a longer limit or a retry.

## On real processes

- `test_checkpoints.py` waits until the count has risen twice before its next kill, where it used to wait for a line of the log.
  Finding: looser in its timing, since no kill now meets a group that is still forming. It is stricter in demanding exactly one recovery for each kill. A new test keeps the early kills, and demands four recoveries and the right count. Nothing shows any more that four such early losses lead to a checkpoint that is then used. Each wait lets the job get further, so on a far faster machine it could end before the last fault. The test would then fail, and not pass wrongly.
- `test_absences.py` runs alone, since its pause is within a second of the scheduler's patience.
  Finding: the same pause and checks, but without the load of other tests. The promise is about a calm fleet, so that is fair. A stall of a second can still fail it.
- `test_sick_workers.py`: a process of its own watches the log and breaks the worker.
  Finding: as strict. Nothing holds the search until the fault is in, so the race is only narrower. A miss fails the test.
- `test_damage.py`, `test_gate.py` and `test_operator.py` ask etcd whether it has written, in place of a sleep.
  Finding: as strict. A linearizable read and a forced commit make sure of what the sleep hoped for.
- `test_long_proofs.py` also waits until the proof has states of its own.
  Finding: as strict. As before, it must see the proof on three workers before that ends.
- `--no-induction` has gone from three tests, and so has one case of `test_induction_jobs.py`. No release had it.
  Finding: as strict, since induction is off. They would differ if `RINGCHECK_INDUCTION=1` were inherited.
- The restore that waits, in `test_operator.py`, first deletes the folder's `home`.
  Finding: it comes to the same state, and makes the same checks.
- The tests of two nights take their zones from the time of day.
  Finding: as strict. The clock that was ahead is so by 24 hours in place of 26, which is still another night.
- Ports are dealt out, each node has a session of its own, and a failure renews the shared fixtures.
  Finding: as strict. The test that failed is not run again. Nodes no longer die with the test's process group.
- Stricter: `test_bookmarks.py` moves the file in three ways, two tests of cells and the campaign demand that no check fails, and `job_store_test.cc` fails if a store never gets ready. The campaign can miss a failed check that a scheduler forgets between two polls.

## In the simulators

- `Chaos.NoMixOfFaultsChangesTheAnswerOrFailsACheck` has three more seeds, beside all that it had. Stricter.
- `CellSample` passes `SIZE_MAX` for the new limit, which is no limit, as before.
- `TestGroup::throttle` acts only on a member that a test names, and draws no random number, so old seeds give their old runs.
- The simulator's judge accepts "random runs found a violation" as a finding.
  Finding: as strict for all that it judged before. That text is new, and passes only if a hunt of the job truly has a violation. Like the older rule it accepts any search of the job, so both would be tighter if they matched the one that reports.
