# With relaxed ordering, an atomic still waited for the writes before it
State: fixed

Found by a trial as a demanding user (a model).

**How it showed.** Data by a write and the tail by `fetch_add` was `safe` under `placement = any`.

**Cause.** Execute waited for all that was ahead of the atomic in the placement queue, whatever the placement.

**Sources.** NCCL demands a window with strict ordering for a signal that is an atomic add, and a question in its tracker asks about this very case. That is a
vendor's rule and no measurement. Earlier notes read the verbs' manual as ordering atomics even then, so the model takes the weaker of the two.

**Fix.** Under `placement = any` and `atomics = any`, an atomic waits only for what a word could not pass. It is still accepted in order. `strict = true`, now
an option of atomics too, makes it wait for all. A later atomic can thus be ready before an earlier one, which both engines took to be impossible when
they listed steps. Pulling assumes the old order in several places, so a variant with such an atomic takes small steps. Merging needed no change: Execute
commutes with nothing on its queue pair, and an accept leaves the same count before or after a word is placed. Version 3 of the fabric keeps the old rule.

**Cost.** Such variants lose pulled steps, also in the `placement = any` search of `--assumptions`. That was not measured. No example or benchmark has one as written.

**Tests.** `atomic-passes-relaxed-write`, which replaces a litmus test that demanded the old order, `relaxed-atomic-passes-strict-one` and
`relaxed-atomic-passes-notice`; `OldTraces.*`; and `scripts/compare --reorderings`.
