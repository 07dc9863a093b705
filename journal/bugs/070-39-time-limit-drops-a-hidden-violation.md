# At a limit on time, a `safe` lacked "A bound hides a violation"

State: fixed

- **Found by** a tester of clients (a model).
- **How it showed.** `check --max-time 1s` gave status 0 without that caveat.
- **Cause.** The search with larger bounds swallowed a stop, as if it had been undecided.
- **Fix.** A stop there ends the job as `incomplete`, as it does in any other search.
- **Cost.** A job whose time ends in its last second has no verdict.
- **Test.** `LargerBounds.ASearchThatIsStoppedGivesNoVerdict`.
