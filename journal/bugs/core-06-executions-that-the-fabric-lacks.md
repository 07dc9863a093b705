# The fabric lacks executions that hardware has
State: open

Found by a reading of the journal and the documents (a model).

None of these was attempted, for lack of time. Each needs a new step or a new part of the state in both engines, and a new argument for merging,
pulling and dead values.

| what hardware can do | a variant can feel it if it has |
|---|---|
| A stale packet takes the place of the new one with its sequence number. | `reset`, with `reuse = same` |
| An `srd` time-out fails one request, and the end goes on. | `srd` and a fault |
| A dead adapter completes a later post before it falls silent. | `nic_failures` |
| `revoke` returns before words with the new key are visible. | a peer that uses the new key that early |
| An `srd` notice passes an older write of its word. | two such writes under way |
| A `post_recv` takes effect late. | `rnr = fail` or `ud` |
| An atomic runs after its responder has gone into error. | an atomic and an error |

Nor are torn words, UC, ranged flushes or host crashes modelled.

**What was done.** `Assumes` names each where it applies. But `--assumptions` said "It stays safe with `reuse = same`" without what that search had assumed.
It now adds every assumption that a weaker fabric's `safe` has and the job's own has not. That is no fix.
Its test is `test_a_weaker_fabric_that_holds_names_what_the_model_still_assumes`.

**Expected to fail.** `test_the_fabric_does_all_that_an_adapter_can` in tests/known_issues has a variant for each row of the table. That hardware breaks them is taken from the
table, and was not tried on an adapter.
