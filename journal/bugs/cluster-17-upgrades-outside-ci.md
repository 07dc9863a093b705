# Upgrades were hardly tested in CI

State: partly fixed; the rest: open

Found by a reading of the journal and the documents (a model).

CI opened only a store of 0.1.0.

**Fix.** tests/cluster/test_later_releases.py opens stores and traces of 0.2.0 and 0.3.0 too.

A tester of the commands and the tools (a model) upgraded a cluster from 0.3.0 under load, and found no difference in 469 jobs, 215 traces and 176 revocations. That was before this release's last fixes to the store.

**What is left.** A rolling upgrade under load needs the old program, so `scripts/test-upgrade` is still run by hand. No test starts the systemd units, and the certificates were not
tried in Firefox or Safari. Nothing is known to be wrong there, so no test is expected to fail.
