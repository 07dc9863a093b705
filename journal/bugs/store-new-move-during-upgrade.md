# A move in the middle of an upgrade needs a `restore`

State: no fix possible

Found by a tester of the job store (a model), whose random steps of an operator met it by chance.

**How it showed.** Two coordinators had been upgraded from 0.3.0. All three folders were copied to new places, and the gate asked for `restore`. Nothing was lost but the tokens.

**Cause.** A disk that only 0.3.0 has written cannot be known for a copy, so the gate sees two copies and one original.

**Why there is no fix.** Two backups that were put back beside an original that lags look the same, and starting from those loses jobs. So the gate must refuse. The README says to finish an upgrade before a move.

**Expected to fail.** `test_three_folders_can_be_moved_when_two_have_been_upgraded` in tests/cluster/test_known_issues.py. It edits the folders, so that it needs no old program. A real upgrade from 0.3.0 gave the same refusal.
