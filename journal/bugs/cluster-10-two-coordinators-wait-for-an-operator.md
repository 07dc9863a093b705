# Two live coordinators can refuse jobs until an operator acts

State: open

Known from the design. One coordinator is away, another has crashed, and jobs are refused until the first returns or `rejoin` is run.

**Why the coordinators alone cannot fix it.** Take two histories. In the first, C is cut off, A goes away, and B crashes and restarts. In the second, C is cut off at the same moment, A and B save a job, A goes away,
and B restarts from an image of its disk that was taken before that job. B's memory is empty and its disk is the same in both, and C has heard the same. So B and C must act alike.
If they serve, the second history loses an acknowledged job with one bad disk. `GateModel.LosesNothingToOldDisks` finds this run for a design that trusts a mark on the disk (`kMarkOnDisk`).

The gate can tell a copy of the files from their original, but not an image of the disk, so that is no proof either. Only the operator, or a fourth party, can tell the two histories apart. [Workers as that party](../witnesses.md#vouching) now end the wait, if the coordinator had seen the other go, or stopped cleanly.

**What is left.** `rejoin` is still needed in these cases, and none loses anything:

- Two crash before either has seen the other go, and only one returns. Seeing that takes some 50 ms after a kill, and 2 s after a power cut.
- The one that crashed first returns after a second has gone, or one crashed while it replaced its panel, or stopped while tied to the absent peer. [An image could have served in its place](store-new-disk-returns-after-an-older-image.md).
- No worker runs, or half of the panel has restarted or gone while the coordinator was down.
- A coordinator crashed while tied to one peer, and only the other is there when it returns.
- One returns as another goes, and most of the panel goes too.

[A later entry](050-51-two-running-coordinators.md) says which of these have no fix.

**Tests.** tests/cluster/test_vouching.py, and the campaign's faults `with no operator`. `test_two_that_crash_at_the_same_moment_need_no_operator_though_one_stays_away` is expected to fail.
