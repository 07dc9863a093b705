# All error completions came with the error
State: fixed

Found by a tester (a model), and written as a variant.

**How it showed.** A failover that polls the old queue until it is empty was `safe`. On an adapter, a later `FLUSHED` is taken for the standby's.

**Cause.** Going into error, or posting in error, made the completions in the same step.

**Fix.** Each is a step of its own, in version 5 of the fabric. See [failed-requests.md](../failed-requests.md).

**Cost.** None, unless `has_completion` is tested two-way or an adapter can fall silent. A trace has one more line for each error completion that it needs.

**Test.** `error-completions-come-one-by-one`, `error-is-seen-before-its-completion` and `adapter-dies-between-error-completions` in tests/litmus.
