# Changed tests: faults of the fleet

Read by a tester (a model) who did not change them.

- **SIGTERM.** The promise is weaker by design: a worker with work may take its `--notice`, 25 s by default, to hand over. `nodes_stop_promptly` is unchanged, so the campaign's notice of 1 s must fit within the old 2 s. As strict for what it runs.
  No test holds an idle worker with the default notice to 2 s; `test_spot_workers.py` allows it 10.
- **The two tests of revocations in bookmarks** were outdated, since whole lists replaced what fits in a bookmark. The new one is stricter than the first: 3,000 of 3,000 in place of 50 of 300, really saved again, and wrong seals.
  The second's case, a name with 300 ids, **was dropped**, though the log still cuts such a name up. `Store.ABarListCarriesEveryIdOfANameThatHasHadMany` brings it back.
- **The three `store:` faults with no operator were weakened** from 20 s to 60 s. Nothing else held them to 20 s: `service_returns` excuses the whole fault, and `test_vouching.py` waits 60 s. They use the promise's 20 s again.
  The slowest wait that their author saw, beside five other clusters, was 14.8 s.

That reader made these changes:

- Every campaign has one more user, whose proofs go by stretches. No limit, timing or seed changed.
- Such a job has no depth. `jobs_get_on_under_faults` goes by its states, and a setback shows in its recoveries. The failed checks of stretches count as trouble, as those of levels do.

Another model read those. **Every check is as strict for the jobs that it judged before.** Each user draws from dice of its own, as do the faults, so no earlier draw moved. The new jobs must match the same exact answers.
Four things are weaker than they look:

- A fault aims at whichever job is at its moment, so the same number of faults is shared among more jobs. The small campaign has three users of large jobs in place of two.
- Its check that a fault reached a search is now met by a proof alone. Nothing requires a fault to reach each kind.
- A proof's states are not watched for a fall. One that began again with no recovery would pass `calm_costs_no_search`.
- The three new variants are there for their proofs. `violations_are_reported` cannot tell by depth that a cancelled proof had met its violation, only by its reason.
