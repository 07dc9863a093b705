# `credentials` refused IPv6 addresses without ports

State: fixed

Found by a tester of access and packaging (a model).

**Cause.** CLI11 takes a value in square brackets for a list, and strips them.

**Fix.** That reading is off for `--coordinators`, and an IPv6 address may also be given bare. No cost.

**Test.** `test_ipv6_addresses_need_no_port`.
