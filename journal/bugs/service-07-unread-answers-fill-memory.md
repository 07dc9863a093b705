# Answers that were not read counted against no limit

State: fixed

Found by a tester of access and packaging (a model).

300 unread answers of 6 MB made a coordinator grow by 2.3 GiB. Only the bodies of requests were counted, and only for each user by itself.

Unread answers now count too. Both have a limit for one user and one for all, under the rule of src/coordinator/api/shares.h. A user with no room gets 429 before the
answer is made. An answer's size is known only afterwards, so each turn can pass the limit by one answer. Lists of jobs are made and sent 4 MiB at a time. No cost was measured.

Tests: `test_unread_answers_stop_only_their_own_user` in tests/cluster/test_api_limits.py, and tests/coordinator/shares_test.cc.
