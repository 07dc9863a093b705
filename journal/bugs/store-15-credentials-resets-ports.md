# `credentials` moved all coordinators to port 7400

State: fixed

Found by a tester of the operator's tools (a model). The documented command for a new host or key gave the default port to every host that was named without one.

**Fix.** Such a host keeps all three ports of its place in `cluster.json`, also a new host, and also ports that were edited by hand. No cost.

**Test.** `test_coordinators_keep_their_ports_unless_others_are_given`.
