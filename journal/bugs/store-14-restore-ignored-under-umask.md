# `restore` under a strict umask was never obeyed

State: fixed

Found by a tester of the operator's tools (a model). Root ran it with umask 027, and the coordinator, as another user, took the unreadable file for none.

**Fix.** The files of `restore` and `rejoin`, and the answer to `rejoin`, get their mode whatever the umask. A file that cannot be read is reported in the log. No cost.

**Test.** `test_a_backup_of_the_word_to_restore_is_no_word`.
