# `restore` was dropped in silence when all three folders were backups

State: fixed

Found by a tester of the job store (a model).

**How it showed.** Three backups were put back and `restore` was run on the newest, as the README advised. The cluster started without a restore, and a revoked token worked.

**Cause.** Three copies were taken for a moved cluster before the word was looked at, and the word was then deleted as needless.

**Fix.** With the word on any disk, three copies are no move. The round restores from the best disk, or refuses and names it. A word that finds a working cluster is answered: the command and the log say
that it did nothing, and what to do if disks went back.

A tester of the commands and the tools (a model) then showed the same with backups of 0.3.0, which bear no sign of a copy. So with the word on any disk, a disk without notes is in doubt too.
A needless `restore` just before a stopped cluster is upgraded now costs its tokens, and no job. The test is `GateRound.RestoresFromThreeDisksWithoutNotesOnTheOperatorsWord`.

**Not changed.** Beside an image of a whole disk that no other has outlived, fewer than two disks are in doubt, and `restore` still does nothing. To obey it there would let a needless command set two sound disks aside.
The README's advice was wrong for that case, and is now to put back one disk and empty two. The case itself [has no fix](store-new-images-that-no-disk-has-outlived.md).

**Cost.** None.

**Tests.** `GateRound.RestoresFromTheBestOfThreeCopiesOnTheOperatorsWord`, and `test_a_restore_on_three_copies_voids_the_tokens_and_a_needless_one_says_so`.
I saw the new tests fail without the fix.
