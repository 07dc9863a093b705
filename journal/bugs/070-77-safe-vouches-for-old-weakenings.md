# A new `safe` vouched for the weakenings of an older fabric

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A voided job ran again after an upgrade, and said "It stays safe with `nic_failures = 1`" on the word of a false `safe` of 0.6.0.

**Cause.** A voided job kept its weakened jobs whatever build had found them, and no text looked at their fabric.

**Fix.** A `safe` of another build gets new weakened jobs. Any that is still of another fabric, older or newer, is named as such and never counted as holding. It also keeps a sign-off page from being green. The dashboard marks it.

**Cost.** Such a job searches its weakenings again.

**Test.** `Store.ASafeThatRunsAgainUnderAnotherBuildGetsNewWeakenings`, `Night.ASafeVouchesForNoWeakeningOfAnotherFabric`.
