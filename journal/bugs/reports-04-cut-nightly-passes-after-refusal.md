# A `nightly` that was cut short after a refusal left a report that passed
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** The cluster refused a variant, the others were saved, and `nightly` lost the cluster before it had
recorded the refusal. The report showed the old text's `safe`.

**Cause.** Refusals were recorded in a second pass, which `to_follow` did not count.

**Fix.** There is one pass. A refused entry goes to its end as an error, and the rest are counted anew. The opposite mistake
was there too: if a run was cut short and nothing was left to submit the next time, the report said "not submitted" for good.
The last entry is then submitted again.

**Cost.** Not measured.

**Test.** `test_a_refused_variant_is_still_to_follow` and the test after it, in tests/cluster/test_nights.py.
