# `credentials` said "the keys are kept" after making new ones

State: fixed

Found by a tester of the operator's tools (a model). 0.3.0 has it too.

**How it showed.** With `coordinator.key` deleted, `credentials --coordinators ...` made a new key and authority, and said that the keys were kept.

**Cause.** The sentence went by whether cluster.json existed.

**Fix.** It names each file that it made.

**Cost.** None.

**Test.** `test_credentials_names_the_keys_that_it_makes_anew` in tests/cluster/test_setup.py, which fails on the build before.
