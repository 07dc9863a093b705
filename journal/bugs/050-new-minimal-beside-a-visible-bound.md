# A trace was `minimal` though a longer queue gave a shorter one

State: fixed

**Found by** a tester of the rules (a model).

**How it showed.** A producer whose only flow control is `has_room` had a `minimal` trace of depth 20. With `depth = 5`, another bug lay at depth 5. A refusal at the default `notices` did the same. 0.5.0 has both.

**Cause.** A violation stands at a bound that refuses, so the search for a shorter one left such bounds out. But an unstated one stands for every size from the default up. Visible bounds that wait were raised all in step, which misses their mixes.

**Fix.** After a violation the job goes through the same mixes of sizes as it does for a `safe`, each to the violation's depth. If it must skip one, the trace is not `minimal`. The distinction between the two claims is gone from `needs_of`.

**Cost.** One more search for each such mix. No violation changed among the 191 litmus lines with `has_room`, `rnr = fail` or `ud`, and the coupled night's `duplex-credits` has the states that it had.

**Test.** `test_no_size_of_a_visible_bound_gives_a_shorter_trace_than_a_minimal_one` in `tests/cli/test_open_runs.py`. All three rows failed before the fix.

**A tester of this fix** (a model) found two gaps. The mixes had no budget: a transfer on `srd`, whose states grow fourfold with each size, went from 5 s to over 6 minutes. They now share 1,000,000 states, or 8 times the first search, and each is charged 40,000 for its compile.
Past that the trace has the doubt `default_bound`, even where it is the shortest, as beside heartbeats that post whenever there is room. That transfer now takes 14 s. And the search in smaller steps for a late hang forgot which bounds the search before it had found full, so a hang stayed `minimal`. `Room::full` keeps them. Both have a test beside the first.
