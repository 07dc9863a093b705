# A list that cannot be checked is shown by a user

`test_a_worker_that_a_strange_list_names_is_a_trouble_until_any_coordinator_revokes_it` showed its list with the administrator's token. [That list is now obeyed](../bugs/050-45-new-key-discards-revocations.md), so the test shows it with a user's. It also checks now that nobody is revoked by it. Its other checks are as they were.

`test_nor_does_a_founding_under_a_new_key` was expected to fail, and asked for the worker's name among the revoked. It now asks for exactly its id, and no name: to obey the names of such a list revoked sound workers of another cluster.

**Second reader** (a model that wrote neither change): both are accepted.

- The first is as strict. An administrator's list no longer raises the trouble, so only a user's or a worker's can test it. Every old check stays, and the new one would catch a user's list that was obeyed.
- The second asks for something else, and is stricter only in part. It compares the whole list, and the id is what keeps that worker out. But it no longer asks that the name stays barred, and it does not: a worker with an emptied folder joins under that name with no `--undo`. That part of the bug is open, and is in the README's known issues. With one path for two clusters, the real program now left the other cluster's worker of the same name and its `safe` alone.
