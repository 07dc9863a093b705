# An upgrade replaced the prover under running workers

State: fixed

**Found by** a reviewer (a model).

**How it showed.** With induction on, installing a package made old workers end jobs `incomplete`.

**Cause.** They started the prover by its path, and the new one refused their requests.

**Fix.** The prover is [part of the one program](../induction-by-default.md#one-program), whose children come from the running build.

**Test.** None of its own, since there is no second file to replace. The case cannot tell for that reason.
