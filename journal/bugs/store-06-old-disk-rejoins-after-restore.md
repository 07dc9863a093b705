# A disk from before a restore passed the gate by `rejoin`

State: fixed

Found by a tester of the operator's tools (a model). A mended machine came back with its own disk after a restore, `rejoin` was advised, and two histories mixed until nothing could be saved.

**Cause.** Only rounds compared the times of restores. The hole is wider than restores: any machine that was replaced and then returns has an old disk that is no backup.

**Fix.** Both running members note each round before it starts the third, and every started disk notes it too. `rejoin` needs one other coordinator with the same last round and
restore. The word waits in memory until there is one. A round also refuses to join a restored disk to two that run from before the restore.

**Cost.** Two more calls in a warm round. A member that crashes between them and its start cannot rejoin. `rejoin` needs two coordinators of this release.

**Tests.** `GateModel.ARestoreOutlastsADiskFromBeforeIt` and `RejoinLosesNothingWithAMachineThatWasReplaced` (`kRejoinWithoutWitness`, `kSkipStamps`), and
`test_no_rejoin_for_a_machine_that_was_replaced_and_is_back`.
