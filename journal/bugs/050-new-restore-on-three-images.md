# `restore` was dropped on three old images

State: fixed

Found by a tester of the operator's tools (a model). A revoked token worked again.

**Cause.** Three images look like a power cut, so an ordinary cold round started them, and the word was then dropped as needless.

**Fix.** That round passes the word's time to the disks that it starts, and the job log records a restore before anyone is answered. A restore round would have needed the word on the best disk, and thrown two sound copies away.

**Cost.** A needless `restore` on a stopped cluster now voids the tokens.

**Test.** `test_a_restore_on_disks_that_look_sound_voids_the_tokens_once`.
