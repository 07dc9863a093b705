# No request gets its `OK` after a `close`
State: fixed

Found by a tester (a model), reading rxe.

**How it shows.** A thread closes an end, finds no completion, and takes it that each request still out will fail. That was `safe`. So was a store to a read's word behind the `close`, followed by trust in that word after an `OK`.

**Cause.** rxe's completer tests for an error only on entry, so it can complete with `OK` the response that it has in hand. The model acknowledged nothing on an end in error.

**Fix.** After a `close` or a denied key, the oldest requests that were served by then can still be acknowledged, until the first error completion. See [late-successes.md](../late-successes.md).

**Summaries.** A tester (a model) found that they named a late `OK` only if a thread had loaded its result, and no longer said that a result came after the error. They now say both.

**Tests.** `closed-end-still-succeeds`, `closed-end-succeeds-over-a-store`, `closed-end-skips-an-unsignaled-request`, `denying-end-still-succeeds` and `srd-closed-end-succeeds-in-any-order` in tests/litmus.
