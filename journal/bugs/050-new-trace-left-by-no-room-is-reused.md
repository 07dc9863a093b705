# A deep trace that a lack of room had left was reused

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A job on one small worker ended with the trace of a random run, a `duplicate` at depth 199. Each later job took that over, also on a fleet that finds an `invariant` at depth 24.

**Cause.** The store marked a result as cut short only if it had to attach the early trace itself. Where the plan had kept that trace, the result looked final.

**Fix.** A result's gist says whether room or time ran out, and such a violation is not offered for reuse. A search for a shorter trace that ends so now gives its cause too.

**Cost.** Such jobs are searched again.

**Test.** `test_a_deep_trace_that_a_lack_of_room_left_is_not_reused`.

The `states` and `depth` of such a result were also those of the search during which the trace was found. It now has the counts of its last search, if that got further and then met a limit. A first fix left out the limit, and two litmus files then differed from the reference checker in their counts. See `test_a_violation_at_a_limit_counts_the_states_of_its_last_search`.
