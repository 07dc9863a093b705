# The prover's memory ended a job that a search proves

State: fixed

**Found by** a tester of the prover (a model).

**How it showed.** With induction on, a small job was `incomplete` in under 3 GiB.

**Cause.** A child that grew too large ended the job, though its attempt was optional.

**Fix.** [The prover's record](../induction-by-default.md) has it. It was made before this report, whose case was then run again.

**Test.** None of its own was found in the repository.
