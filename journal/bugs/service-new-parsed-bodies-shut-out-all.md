# Very long lists of ids in many requests at once shut out other users

State: fixed

Found by a tester of the service's fixes (a model).

**How it shows.** A token that may only read sends many `/wait` bodies of 495,000 values. The coordinator takes 2.4 GiB, the cluster has 5 to 7 elections in 40 s, and other users' `submit` and `status` exit with 4.

**Cause.** Such bodies are parsed whole, on 32 threads at once.

**Fix.** Only a submission needs a large body, and a helper parses that. Any other is refused past 1 MiB or 5,000 values, before it is parsed. The compiler checks that those fit on all threads at once.

**Cost.** None: the longest valid list has 4,096 names.

**Test.** `test_only_a_submission_may_have_a_large_body` in tests/cluster/test_api_limits.py, which fails on the build before.
