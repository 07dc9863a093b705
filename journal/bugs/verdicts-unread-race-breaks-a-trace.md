# An unread race breaks a trace
State: fixed

Found by a tester (a model), by reading. It was in no release.

**How it shows.** Beside a dozen writes that race on one word, a violation became `incomplete`: "its trace does not replay".

**Cause.** A path names a pulled step by its number. The search's puller had a scout and took the race in one order. The one that spells out the path had none, so it passed its budget, took small steps, and numbered those.

**Fix.** Both have a scout.

**Tests.** `test_a_trace_replays_beside_an_unread_race_with_too_many_orders_to_list`.
