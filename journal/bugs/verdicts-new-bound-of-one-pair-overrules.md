# The bound of one queue pair overruled a later one for all

State: fixed

**Found by** a tester who read the reductions, and a tester of the commands (both models).

**How it showed.** With `-D fabric.unplaced.bulk=1`, a broken ring was `safe` with no caveat, "also safe with `-D fabric.unplaced=10`, and more would add no run". And `replay -D fabric.unplaced=1` replayed at the trace's raised value.

**Cause.** The option for one queue pair is applied last. The search of larger bounds and `replay` added the general one beside it, so nothing changed.

**Fix.** Both first take out the options for single queue pairs that would overrule theirs. **Cost.** None.

**Tests.** `test_the_bound_of_one_queue_pair_is_not_cleared_unraised` and `test_a_replay_takes_the_users_bound_and_not_the_raised_one`. Both fail without the fix.
