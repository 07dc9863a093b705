# A result that the scheduler made lacked `smaller_sizes` and `raised`

State: fixed

- **Found by** a tester who checked a record of requests (a model).
- **How it showed.** Under `--trace first` a cluster gave less than `check`.
- **Cause.** Only the violation of an early result was stored.
- **Fix.** Those two keys are stored with it, and put into the result.
- **Cost.** The stored early violation has one more member, which results do not show. A job that is cancelled with no violation still lacks them.
- **Test.** `test_a_group_gives_the_trace_of_one_thread` in `tests/cluster/test_hunts.py`.
