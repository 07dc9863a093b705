# Two live coordinators can refuse jobs until an operator acts

State: open

Known from the design. One coordinator is away, another has crashed, and jobs are refused until the first returns or `rejoin` is run.

**Why the coordinators alone cannot fix it.** Take two histories. In the first, C is cut off, A goes away, and B crashes and restarts. In the second, C is cut off at the same moment, A and B save a job, A goes away,
and B restarts from an image of its disk that was taken before that job. B's memory is empty and its disk is the same in both, and C has heard the same. So B and C must act alike.
If they serve, the second history loses an acknowledged job with one bad disk. `GateModel.LosesNothingToOldDisks` finds this run for a design that trusts a mark on the disk (`kMarkOnDisk`).

The gate can tell a copy of the files from their original, but not an image of the disk, so that is no proof either. Only the operator, or a fourth party, can tell the two histories apart. [Workers as that party](../witnesses.md#vouching-not-built) are designed, and not built.

`test_a_coordinator_that_crashes_while_another_is_away_needs_no_operator` shows the wait, and is expected to fail.

**What changed.** The wait got somewhat more common: see the costs in [store-02](store-02-stale-receipt-after-rejoin.md) and [store-03](store-03-rejoin-beside-unrefilled-backup.md).
