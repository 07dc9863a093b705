# Very long lists of ids in many requests at once shut out other users

State: fixed

Found by a tester of the service's fixes (a model).

**How it shows.** A token that may only read sends many `/wait` bodies of 495,000 values. The coordinator takes 2.4 GiB, the cluster has 5 to 7 elections in 40 s, and other users' `submit` and `status` exit with 4.

**Cause.** Such bodies are parsed whole, on 32 threads at once.

**Fix.** Only a submission needs a large body, and a helper parses that. Any other is refused past 1 MiB or 5,000 values, before it is parsed. The compiler checks that those fit on all threads at once.

**Cost.** None: the longest valid list has 4,096 names.

**Test.** `test_only_a_submission_may_have_a_large_body` in tests/cluster/test_api_limits.py, which fails on the build before.

**Under load.** With each coordinator on one core, two users kept 6 to 64 requests under way on each, for 15 s a kind and then 40 s of all kinds: the largest bodies, texts of 30 MB, parameters of 10 MB,
lists, reports, traces' pages and slow checks. A coordinator with its etcd and helpers held at most 1,487 MiB that no file backs; no limit was enforced. There was no election. None of a third user's 384 `submit`,
`status` and `cancel` commands failed, and the slowest took 2.5 s. One run, on a small store and with a short queue.
