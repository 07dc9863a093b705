# The prover took all code behind `recv; mfence;` for dead

State: fixed

**Found by** a tester of the prover (a model), on 0.7.0, and apart from that by [the listing of outcomes](../induction-by-default.md#three-more-false-proofs). It takes `RINGCHECK_INDUCTION=1`.

**How it showed.** A ring that delivers a duplicate in every run of 1,001 messages was "safe for every MESSAGES".

**Cause.** Under `rnr = fail` a `recv` puts its receive into the store buffer. It was made one move with the fence behind it, which needs that buffer empty, so the move could never be taken.

**Fix.** Such a `recv` ends its move. That came with the work after 0.7.0, in which the tester's case was gone.

**Cost.** A few more control states.

**Test.** `tests/litmus/fence-follows-a-receive.ring`, whose runs `RunsOfLitmusTestsAreMapped` maps, and `EveryOutcomeOfARaceIsMapped`.
