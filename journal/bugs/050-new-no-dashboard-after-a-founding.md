# A cluster that was founded or restored had no dashboard

State: fixed

**Found by** a tester of the package and the operator's tools (a model).

**How it showed.** After the five steps of the set-up, every page answered 401, "this token was revoked". 0.5.0 does so too.

**Cause.** Each stage of a request checks its token again. For the dashboard's files, which need none, it checked an empty one, which is older than any restore. The tests' clusters come from `up`, which records none.

**Fix.** The check takes the request, and passes one that needs no token.

**Cost.** None.

**Test.** `test_each_loss_of_all_disks_needs_a_word_which_voids_tokens_and_uses_no_id_again` now asks for the page, and failed before.
