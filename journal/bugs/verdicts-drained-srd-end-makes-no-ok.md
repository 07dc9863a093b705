# A closed `srd` end that is `drained` makes no `OK`

State: fixed

Left by the rule for [late successes](../late-successes.md). Found by a tester (a model).

**How it showed.** A thread closes an `srd` end, waits for `drained`, finds no completion, and takes it that each request will fail, or that no read will land. That was `safe`, though on RC it is a violation.
`drained` is defined by what the end has sent, and says nothing of answers, so it allows the run. We have no source on what EFA does.

**Cause.** `drained` waited until no piece was left, and a request needs its pieces to land or succeed.

**Fix.** A closed end's pieces vanish in two steps. After the first, none is fetched or reaches the responder, and none holds up `drained`. The second removes them, as before.
Only `drained` can tell the two apart, so a variant without it takes both at once, and has the states that it had.

| option | outcome |
|---|---|
| Let `drained` overlook finished pieces. | Rejected. An accepted word can still repeat, and a served request would vanish with an unserved one. |
| Remove only the pieces that were not served. | Not built. Requests own their pieces by position, so it needs a stage for lost ones. |
| One bit for the end. | Kept. |

**Tests.** `drained-end-still-succeeds.ring`, and a theme of `scripts/compare --failures` from seed 527 on.
The safe lines of that litmus test went from 183 to 380 states, and from 625 to 1,277.

The theme also found that the engines counted states differently, with no effect on verdicts. The dead id of a refused request was blanked before a `close`, but not after it.
Now it is in both cases (`srd-notice-is-refused-around-a-close.ring`).
