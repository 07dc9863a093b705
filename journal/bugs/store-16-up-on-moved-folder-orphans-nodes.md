# `up` and `down` mistook which nodes belong to a folder

State: fixed

Found by two testers of the operator's tools (models). After a rename, `up` forgot the running nodes and took their answers for those of its own. On a copy, `down` stopped the original.

**Cause.** A node was known by the absolute folder in `cluster.json`. `up` overwrote that before it looked, and `down` never compared it with the folder that it was given.

**Fix.** Nodes that the `cluster.json` in their own place still lists belong to that one, so a copy has none. Nodes that still run from a folder that was moved make `up` ask for `down`,
which stops them. `up` starts no node whose ports are taken. No cost.

**Tests.** `test_a_copy_of_a_running_clusters_folder_has_no_nodes` and `test_nodes_whose_folder_was_moved_can_be_stopped`.
