# A receipt outlived its log after `rejoin`

State: fixed

Found by a tester of the operator's tools (a model). Coordinator 2 stopped for a backup and left its receipt with 0, which went silent. After a truthful `rejoin`, 1 and 2 saved
jobs. Later the backup was put back, 0 vouched for it, and those two erased the jobs.

**Cause.** `rejoin` declared that no receipt was left, and only that one process would ever have fetched it.

**Fix.** The disk notes who keeps its receipt before the receipt is handed over, and `rejoin` is refused until that peer has been asked. Alone, this would have blocked
`rejoin` after half of all ordinary backups. So a coordinator that can reach both peers leaves no receipt, since a round can start it.

**What does not work.** Keeping both the receipt and `rejoin`. The keeper and the backup see the same things whether the third coordinator died or saved jobs behind a partition.
A receipt that expires would rest safety on clocks.

**Cost.** A clean restart with all three up now takes a warm round, so Raft's leader changes. If a peer goes away during the stop, `rejoin` is always needed, where it used to be in half
of the cases. If the keeper of a receipt is gone for good, it must be replaced before the other two go on. Times were not measured.

**Tests.** `GateModel.RejoinLosesNothingNextToABackup` finds the loss with the old rule (`kRejoinDespiteReceipt`). `test_operator.py` has both orders of events on real processes.
