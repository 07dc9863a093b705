# The prover lacked a read that is sampled amid a later atomic

State: fixed

**Found by** a tester of the prover (a model).

**How it showed.** A false proof under `atomics = ordered`.

**Cause.** It ran each atomic as under `atomics = any`, which lacks that run.

**Fix.** [The prover's record](../induction-by-default.md) has it. It was made before this report, whose case was then run again.

**Test.** The litmus file `read-is-sampled-amid-an-ordered-atomic.ring`.
