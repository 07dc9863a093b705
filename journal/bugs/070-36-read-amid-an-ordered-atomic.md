# The prover lacked a read that is sampled amid a later atomic

State: fixed

**Found by** a tester of the prover (a model), on 0.7.0, and apart from that by [its fourth reader](../induction-by-default.md#three-more-false-proofs). It takes `RINGCHECK_INDUCTION=1`.

**How it showed.** Under `atomics = ordered`, a variant with a false `final` from 1,000 messages on was "safe for every MESSAGES".

**Cause.** The prover ran every atomic as under `atomics = any`, taking that for the setting with more runs. But only under `ordered` can an earlier read be sampled between an atomic's read and its update.

**Fix.** It has that run. That came with the work after 0.7.0, in which the tester's case was gone.

**Cost.** None was measured.

**Test.** `tests/litmus/read-is-sampled-amid-an-ordered-atomic.ring`, and `EveryOutcomeOfARaceIsMapped`.
