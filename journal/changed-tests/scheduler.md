# Changed tests: the scheduler, revoking and the simulator

Read by a tester (a model) who did not change them.

- `AJobThatIsMakingItsResultKeepsOnlyItsLeader`: outdated by design, since a job now keeps its group. `Searches.AResultThatTakesLongKeepsOnlyItsLeaderIfThereAreOtherJobs` holds the same three facts after 3 s, and the moment before. As strict.
- The simulated store drops a note that arrives after a later one. The real store's serial does the same, and the scheduler now relies on it. It also checks each result's names, which is new. Right.
- The judge excuses a failed check in a job that has had a bit flipped. It had to. The excuse lasts for that job's whole night, but every answer is still compared.
- The judge had stopped demanding that an early result has a trace. Restored.
- The gists in `job_store_test.cc` say what the JSON beside them says. A gist cannot be too large for an entry, so that case now uses long names. As strict.
- `Result.IsBehindAShorterEarlyTrace` took real results, and now takes gists that it makes itself. So nothing held a result's gist against its JSON. Every `checked()` of that file now does.
- `ClearsAwayWhatAnEarlierWorkerLeft` no longer has the log files of 0.2.0. The code for them went with rolling upgrades from that release, and the changelog has the step. The test still clears a log.
- The script `revoked-worker-keeps-its-verdicts` needs no change: see [revoking](../revoking-workers.md#a-workers-name-as-a-users).
