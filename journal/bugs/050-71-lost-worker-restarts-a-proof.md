# One pause started a long proof again

State: fixed

**Found by** a tester of the search (a model).

**How it showed.** After a pause of 16 s, a proof fell from 70 million states to none, and went on by levels.

**Cause.** In the new epoch a gap went to a member that still held a later stretch. Its shortage was taken to show that one value does not fit.

**Fix.** A shortage in an epoch that began with leftovers only deals afresh from the checkpoint, which drops them.

**Cost.** That shortage still costs the work since the checkpoint.

**Test.** `Sizes.AShortageBesideALeftoverDoesNotEndTheStretches`.
