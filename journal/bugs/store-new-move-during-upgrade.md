# A move in the middle of an upgrade needed a `restore`

State: fixed

Found by a tester of the job store (a model), whose random steps of an operator met it by chance. Two coordinators had been upgraded from 0.3.0. All three folders were copied to new places, and the gate asked for `restore`.

**Cause.** A disk that only 0.3.0 had written could not be known for a copy, so the gate saw two copies and one original.

**Fix.** A disk without notes always counts as a copy, so these are three. That is possible because only 0.4.0, which writes notes, is upgraded in turn. It removes the notes `all_noted` and `notes_erased`.

**Cost.** A store of 0.3.0 or earlier needs a `restore` if one of its three folders is empty or damaged at the upgrade.

**Tests.** `test_three_folders_can_be_moved_when_one_has_no_notes` and `GateRound.TakesADiskWithoutNotesForACopy`.
