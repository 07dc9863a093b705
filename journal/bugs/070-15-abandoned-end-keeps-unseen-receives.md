# The engines counted differently beside an abandoned end

State: fixed

**Found by** a tester of the reductions (a model).

**How it showed.** 691 states against 684, with one verdict.

**Cause.** Dead values put an abandoned end in error, but left its count of unseen receives. Native code then had two states for two orders of a commit.

**Fix.** That rule flushes the receives, in both engines.

**Cost.** None.

**Tests.** `abandoned-end-forgets-its-unseen-receives.ring`, in `LitmusTestsAndFieldBugs.EnginesAgree`.
