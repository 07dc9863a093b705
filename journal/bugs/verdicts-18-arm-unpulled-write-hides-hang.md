# Under `arm`, a write that no step pulled hid a hang beside an `assume`

State: fixed

Found by a tester of the reductions (a model). A `recv` pulled no write, so the old value stayed, as in [17](verdicts-17-arm-eager-fence-hides-hang.md).

A variant with an avoidable end now takes no pulled steps, and the puller's special cases for assumptions are gone. See [15](verdicts-15-assume-hides-hang.md), also for the cost.

Test: `tests/litmus/assume-hang-needs-an-early-write.ring` with `BY_NOTICE=1`.
