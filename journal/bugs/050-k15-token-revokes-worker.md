# `token NAME --revoke` also revoked a worker of that name

State: fixed

Found by a tester who listed the known bugs (a model).

**Cause.** The API guessed what a name meant.

**Fix.** The guess is deleted.

**Cost.** A script that revoked workers as users must call `revoke`.

**Test.** `test_revoking_a_users_tokens_leaves_a_worker_of_that_name_alone`.
