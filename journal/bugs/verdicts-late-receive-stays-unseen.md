# A job did not search a late receive that only EFA's doorbell could miss

State: fixed

Found by a tester (a model), reading the [argument for the first round](../../docs/design/methods.md#late-receives).

**How it showed.** A job was `safe`, and the same job with `-D fabric.late_receives.q=1` had a violation.

**Cause.** That argument takes a missed receive to be in a store buffer. On EFA it can have left it. A load passes the receive, the adapter then sees its doorbells, and only then does the receive ring.
In the first round it rang before the load, so it was seen, no notice missed it, and no second round followed.

**Fix.** Receives are late wherever their adapter can see the doorbell out of their thread's order: by reading memory, or by another thread's post, `close` or `reset`.
Making them late at every doorbell would be simpler, but gives a second round to rings that need none.

**Cost.** Such a variant with a pool is searched twice. `srd-reorder` keeps its 141,049 states.

**Tests.** `efa-late-receive-stays-unseen.ring`, which tests/cli/test_default_bounds.py runs as a plain job.
