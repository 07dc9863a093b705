# After a restore, a `safe` omitted a worker that had a part in it

State: partly fixed; the rest: open

Found by a tester of the job store (a model). Revoking that worker voided nothing.

**Cause.** The restored note on the job was older than the checkpoints from which it went on.

**Fix.** A restore gives each unfinished job a new attempt, numbered by the clock, so no log, checkpoint or held result of the lost history fits it.

**Cost.** Searches under way begin again after a restore or a lost entry.

**Left.** Three disks that go back in time unnoticed, with no restore, can still lose such a name. Names in the checkpoints would close that.

**Test.** `Voiding.ARestoreGivesEachUnfinishedJobANewAttempt`.
