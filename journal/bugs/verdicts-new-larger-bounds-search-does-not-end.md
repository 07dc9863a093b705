# The search with larger bounds could hold a finished `safe` back for many minutes
State: fixed

Found by a tester who read the reductions (a model). 0.3.0 does not have it.

**How it showed.** A variant of 14 lines under `cpu = arm`, with a service's `abort`, had no verdict after six minutes. Its own search took a second.

**Cause.** When the short search with larger bounds met a state that might be stuck, a full search followed to confirm it. That one has a limit on states and none on work, and beside an avoidable `abort` each state can cost a whole search for a way.

**Fix.** The full search follows only a violation or a sure hang, which it meets at the same level. After an undecided state it could never have given `safe`.

Since 0.5.0 there is only the ordinary search, which ends at the first level with an undecided state.

**Cost.** A violation that lies at larger bounds and behind an undecided state is not named. The caveat stays.

**Test.** `test_the_search_with_larger_bounds_stops_at_a_doubtful_state`, which does not end in a minute on the build before.
