# The prover took all that follows `recv; mfence;` for dead

State: fixed

**Found by** a tester of the prover (a model).

**How it showed.** A ring with a duplicate at 1,001 messages was safe for every length.

**Cause.** The receive goes through the store buffer, and in one move with the fence it could never be committed.

**Fix.** [The prover's record](../induction-by-default.md) has it. It was made before this report, whose case was then run again.

**Test.** The litmus file `fence-follows-a-receive.ring`, and `EveryOutcomeOfARaceIsMapped`.
