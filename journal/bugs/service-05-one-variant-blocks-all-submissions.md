# One user's long variant left no coordinator able to take a job

State: fixed

Found by a tester of the commands and the API (a model).

Each `submit` of a thread of 7,500 lines left checks of minutes running for nobody. After seven, they filled the checking threads of all three coordinators.

Variants were checked in the coordinator's process, which cannot interrupt that. The deadline was tested only between variants, and all users shared one queue.

Helper processes check them now (src/coordinator/api/helpers.cc). One request has 20 s of a processor and 448 MiB, and gets 413 past that. Its helper is killed when its
client goes. Of four turns, one user gets two.

The first plan was the workers' `call_child`, which starts a process for each call. A start takes 40 ms, so 2,000 submissions at once would have needed 80 s of a core.
A helper therefore serves one request after another while any are waiting. A lone submission still pays the 40 ms.
On four cores of a busy machine, `bench/rush` saved 45 submissions a second with no refusal, where 0.3.0 saved 70 (one run each).

Test: `test_one_users_checks_leave_room_for_others_and_end_with_their_client` in tests/cluster/test_api_limits.py.
