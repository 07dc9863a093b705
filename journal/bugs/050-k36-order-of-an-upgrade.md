# The manual upgraded the commands too early

State: fixed

Found by a reader of the lists of promises and known issues (a model). It said to install the package everywhere first. The new `nightly` then failed against coordinators of 0.4.0.

**Cause.** Only the changelog gave the order.

**Fix.** The steps upgrade the commands last.

**Cost.** None.

**Test.** None: it is a sentence of the manual.
