# Two sentences of a summary misled
State: fixed

Found by a tester (a model), as leads.

**How it showed.** A retried add of 1 was said to take a word "from 2 to 2", and under `arm` a `store_fence` was advised
after the store of `(lock)`.

**Cause.** The first gave the word's value at the update, and not the one that the atomic had read. The second took the end
of an `atomic` block for a store of the variant.

**Fix.** After a race the first gives only the new value, and the second is left out. I also held the settings that summaries
name against 471 random violations, and the coverage of pulled steps against small steps on 983 safe variants. That found
only reports-17.

**Cost.** None.

**Test.** `test_a_retried_add_is_not_said_to_lower_its_word` and `test_no_fence_is_advised_beside_a_lock` in
tests/cli/test_statements.py.
