# A proof that passes `max_states` can be made twice in no order

State: open

**Found by** the whole night on 1,000 workers, once. A job whose bounds had been raised on the way passed its limit of 1.2e10 states, and began its proof in no order again. With the search in order that follows, that makes three.

**Cause.** It is inferred, and was not reproduced: see [the real night](../the-real-night.md#what-stands-in-the-way). No verdict changes.

**Test.** None.
