# A job that skipped its first round lost a violation at its limit
State: fixed

Found by a tester (a model). No release had it.

**How it showed.** A large job takes late receives straight after its opening. If that search passed `--max-states` or fitted nowhere, the job was `incomplete`, though the round without them finds its violation within the limit.

**Cause.** The last search at the defaults was left out whenever receives were late, since that used to mean that the first round had ended.

**Fix.** The plan notes that it took them before any round had ended, and then makes that search.

**Cost.** One more search, within the same limit, for such a job that is too large.

**Test.** `Proofs.AJobThatIsTooLargeWithLateReceivesStillSearchesWithoutThem`.
