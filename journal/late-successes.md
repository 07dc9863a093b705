# Late successes

An end in error acknowledged nothing, which was a [false `safe`](bugs/verdicts-ok-after-a-close.md). [failed-requests.md](failed-requests.md) has the sources. No adapter was tried.

## The rule

| option | outcome |
|---|---|
| Only the oldest request can succeed, as rxe has one response in hand. | Rejected. One acknowledgement covers all requests before it, and the verbs set no number. |
| Any request can, even one that arrives after the error. | Rejected for RC. No source suggests it, and a result that is served after the error does not land either. |
| The oldest requests that were wholly served before the error can, until the first error completion. | Kept. It is one count, and the ordinary step of acknowledging. |

Under `landing = ordered` an acknowledgement lands the result, so that setting no longer keeps a result from landing on a closed end.

`srd` has no order, and we have no source on how EFA closes an end. So its rule is the widest: a request can be acknowledged for as long as it can fetch and return.
As on RC, what was served can still succeed [once the end is `drained`](bugs/verdicts-drained-srd-end-makes-no-ok.md).

A dead adapter made no `OK` [until fabric 6](bugs/050-k6-runs-that-the-model-lacks.md).

## Making it cheap

| option | outcome |
|---|---|
| Search the step on every end that is closed. | Not built. It would give each such end late errors. |
| Search it only where it [cannot move ahead of the error](../docs/design/reductions.md#small-steps). | Kept. |
| Let a queue pair be explicit while a late success is possible. | Not built. |
| A `close` pulls each number of served requests, where it pulled each number of acknowledged ones. An error completion conflicts with its request's acknowledgement, and is no step after it. | Kept. |

## What it costs

The `expect` lines of the examples, field bugs and benchmarks that have a `close` or a region keep their verdicts, and so do such jobs of both `middling.json`.
The middling `cursor-rewind` with a death was not run to its end, before or after. Of the rest, only these safe ones have more states:

| protocol | before | after |
|---|---|---|
| the example `cursor-rewind`, 3 messages, a death | 102,750 | 105,872 |
| that of the wide night, likewise | 57,847 | 59,992 |

The engines agree on 1,120 variants of `scripts/compare --failures`, and on 432 of other kinds. Those of `--failures` catch the 8 new planted bugs, the last at seed 447.
The one about `has_room` lived until it got variants of its own. The one on `ud` came later, with variants that meet its bound.

## Wrong guesses

- We took an acknowledgement to be movable ahead of the error unless a test or a result could tell. But it can overrun a shared queue there, and not after a `poll`. The comparison with literal steps found that in the first 300 variants.
- We first gave a closed `srd` end late errors only if it reads, as before. But its send can find a receive that is posted after the `close`, so its `OK` cannot move ahead. Reading found that, and no random variant had.
