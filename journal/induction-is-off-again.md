# Induction is off again

## The problem

[Induction became the default](induction-by-default.md) in work that was never released. Each new reader of the prover then found a false proof: two before 0.7.0, and three after it.
Testers of 0.7.0 (models) found the same and more: it never saw the program with late receives, and its memory or its solver could cost a job the verdict that a search gives in a second.
It proved none of ten held-back protocols at production size. A false `safe` is the worst answer that ringcheck can give, and the prover is a third copy of the fabric, which has just changed again.

## The options

| option | why not, or why |
|---|---|
| Keep it on, and mend what was found | The rate of finds has not fallen. |
| Turn `--no-induction` into `--induction` | The method would then depend on the job alone, which is better. But it is a new option in the commands, the manifest, the API and the store, and 0.7.0's switch would have to stay beside it. |
| **`RINGCHECK_INDUCTION=1`, as in 0.7.0** | It is documented and released. `--no-induction` and the key `induction` go, with their field in the job store, which no release wrote. |

## The cost

- The seven jobs of 128 slots and any length leave the examples' night, since no search ends them.
- The eighth of the night had ended in 147 s only because induction proved `replica-chain`. Without it, that job is left.
- A campaign with `--induced-users` sets the switch for its nodes, so that its load is the same as before.
