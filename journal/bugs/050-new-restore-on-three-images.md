# `restore` was dropped on three old images

State: partly fixed; the rest: open

Found by a tester of the operator's tools (a model). A revoked token worked again.

**Cause.** Three images look like a power cut, so an ordinary cold round started them, and the word was then dropped as needless.

**Fix.** That round passes the word's time to the disks that it starts, and the job log records a restore before anyone is answered. A restore round would have needed the word on the best disk, and thrown two sound copies away.

**Second fix.** Another tester (a model) started the other two coordinators first. Workers vouched for them, so the one with the word joined by a warm round, and dropped it. That one now has the restore recorded if its word is older than their start. Until it joins, the two serve with the old tokens, as the command says.
This compares two machines' clocks, so it can miss a word whose clock is ahead by more than the time until that start. Nor does it cover two that were started with `rejoin`. Test: `test_a_restore_on_a_stopped_cluster_takes_effect_though_the_other_two_start_first`.

**Cost.** A needless `restore` on a stopped cluster now voids the tokens.

**Test.** `test_a_restore_on_disks_that_look_sound_voids_the_tokens_once`.

A tester of that fix (a model) found that it holds, and that it has a cost. A `restore` on a stopped coordinator beside two that work now takes effect if those two restart before it returns, and voids the tokens. No job was seen lost.
It cannot be told from the case above. We kept the fix, since a dropped `restore` leaves tokens and results that should be void.
