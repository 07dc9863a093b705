# A slot that nobody takes again

`test_a_slot_that_is_filled_in_two_stores_is_not_reused` demanded that a slot count as reused once it was filled, read and filled again.
Nobody read the second value. So it is the very run of [a slot that is marked as free](../bugs/050-30-pulled-ring-has-no-reuse-caveat.md), which an expected failure demanded not to count.

That line now demands the caveat. A new one offers the second value too, and demands none. For that, the reader has become a service that loops.

**A second reader** (a model) accepts it. The old line now asks for the caveat, which is the safe side, and the new line still shows that real reuse has none.
