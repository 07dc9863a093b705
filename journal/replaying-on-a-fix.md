# What lets a replay on a fix pass

## The problem

`replay --on` gave status 0 if a short search on from the end of the old run saw every state. To make that sound it had a copy of the job's plan, which raised bounds and asked about strays.
Testers (models) found four conditions that the copy forgot: [raised bounds](bugs/050-82-replay-takes-raised-bound-as-stated.md), [waits in the old run](bugs/050-83-default-bound-blocks-replay.md),
[a matcher that was cut off](bugs/050-84-replay-passes-though-cut-off.md) and [strays of the old run](bugs/050-85-replay-ignores-strays.md). Reading gave a fifth, Arm's held loads.

## Options

| option | for | against |
|---|---|---|
| Mend each condition. Not built. | Some variants of any size could still pass. | The copy stays, and the next condition of the plan is forgotten too. |
| Pass only on a `safe` of the real plan. **Chosen.** | There is one place that says `safe`. The copy is deleted. | A variant of over 2,000,000 states gets status 3. One with another bug gets 1. |
| The same with no limit on states. Not built. | It always decides. | A replay could take hours, and `check` does that better. |

The matcher and the search on remain, but only to find a violation and to say where the old run stops. A violation that the check finds is now shown, with status 1, where it gave 3 and no trace.

## Cost

Replaying `fetch-add-tail`'s `BLIND_RETRY` on its fix took 0.29 to 0.32 CPU seconds, and now takes 0.66 to 0.75. Those are three runs each, on a busy machine.

## What went wrong

The first version narrated the check's trace on the variant without its raised bounds, so a trace that needed a stray did not replay. The test that edits each example's bug caught it.

Two tests expected status 3 where the check found a violation, and now expect 1. `SearchOn.SaysWhetherItSawAllThatFollows` went with the sentence that it tested.
