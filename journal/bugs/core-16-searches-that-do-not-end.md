# Some searches do not end in a night

State: open

Found by a reading of the journal and the documents (a model).

- One variant with a length of `any`, `placement = any` and a link failure took 2 ms a form, and the cause [was not found](../forms.md).
- `failover-ring` at depth 64 did not end.
- The analysis of dead values gives up in silence past its budget, and the search then has far more states.

None was attempted or run again, since each needs work on speed. The entry's fourth case, of searches that repeat a level, is [cluster-09](cluster-09-sharing-repeats-levels.md).

No verdict is wrong.

**Expected to fail.** `test_values_that_no_load_tells_apart_count_as_one_however_many_loads_there_are` in tests/known_issues shows the third: a word of 1,001 values takes under 2,000 states if it is loaded in 35 places,
and 46,002 in 45. Only a long wait shows the other two.
