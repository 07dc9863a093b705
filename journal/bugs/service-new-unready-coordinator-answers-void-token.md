# A coordinator that was not ready served `/cluster` and `/metrics` to a void token

State: fixed

Found by a tester (a model), under faults.

A coordinator that had not caught up skipped its sync for those two routes, so as to answer an operator at once. It could not know of a revocation that it had missed. If it became ready between that check and its answer, the
token got the figures of jobs and workers too.

Each answer now goes by whether its own request synced. If it did not, the coordinator asks one that is ready when the user's tokens were voided. If none is ready, nobody can know, and it tells only its build,
its time, the coordinators' states and what keeps it from serving. Refusing every token then would leave the operator without the advice that mends the cluster. It costs one call between coordinators for each such request.

Tests: the last two of tests/cluster/test_revoking.py.
