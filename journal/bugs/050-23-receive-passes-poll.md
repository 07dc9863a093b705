# A `post_recv` showed ahead of the `poll` before it

State: fixed

Found by a review of the design (a model). A correct variant had a violation on x86.

**Cause.** The barrier of a `post_recv` was dropped before a `poll` or `recv` got its own store.

**Fix.** The pass that adds those stores also makes each `post_recv` behind one wait.

**Cost.** Such a variant also gets the round with late receives.

**Test.** `tests/litmus/receive-stays-behind-the-store-of-a-poll.ring`, which fails on 0.5.0.
