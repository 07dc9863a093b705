# A list that cannot be checked is shown by a user

`test_a_worker_that_a_strange_list_names_is_a_trouble_until_any_coordinator_revokes_it` showed its list with the administrator's token. [That list is now obeyed](../bugs/050-45-new-key-discards-revocations.md), so the test shows it with a user's. It also checks now that nobody is revoked by it. Its other checks are as they were.

`test_nor_does_a_founding_under_a_new_key` was expected to fail, and asked for the worker's name among the revoked. It now asks for exactly its id, and no name: to obey the names of such a list revoked sound workers of another cluster.
